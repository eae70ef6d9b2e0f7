# Monitors, caches and subscribers heard what their users may not

**Fixed.** Found by an independent check of the guards.

**How it showed.** A monitor logged in as another user, and outlived its admin. A removed user's monitor or `BCAST` connection was fed for as long as it lagged. Notifications named keys outside a user's permissions.

**Cause.** Only subscribers were kept from changing users. A dismissed connection closes when its output is empty, and pushes went on filling that. Notifications were checked only by their channels.

**Fix.** A monitor cannot change its user. `Client::takes_pushes` guards all output that answers no command. Notifications pass the same check of keys as invalidations.

**Cost.** A confined subscriber costs a match of its key patterns for each event.

**Test.** `a_monitor_stays_with_the_admin_who_began_it` in `crates/gateway/tests/login.rs`, `a_confined_user_is_notified_only_of_its_own_keys` in `hearing.rs`, and `a_dismissed_connection_is_told_nothing_new_while_its_output_drains` in `crates/gateway/tests/pipelines/open_connections.rs`.
