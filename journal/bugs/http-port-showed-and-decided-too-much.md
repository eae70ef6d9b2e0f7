# The HTTP port showed and decided too much

**Fixed.** Found by an independent check of the guards.

**How it showed.** `/news` showed anyone the whole cluster file but its users. `waybill backups` sent its session token to the store that a forged answer named, and `certify` signed the hosts that it gave for a joined spare.

**Cause.** The public file was made by taking things out, and each subcommand had to distrust it by itself.

**Fix.** The port shows a fixed list of tables, with no archive, key patterns or paths. `locate` keeps its own file's `[backup]` for every subcommand. `certify` signs a joined spare's hosts only if that spare shows a valid certificate for them.

We first meant to give the port a password by default. But every host, scraper and chart that was set up by the manual would lack that file, and clusters that exist would gain nothing. Names, addresses and load are therefore still open without `--http-login`. Who holds each seat still comes from that port too, so a forged answer can make `restore` call a node a spare, and change nothing.

**Cost.** `waybill backups --config` needs a file that has the table. A joined spare must run to be certified.

**Test.** `the_http_port_neither_shows_nor_decides_the_archive_which_is_private` in `crates/waybill/tests/seats/access.rs`. `a_spare_joins_with_a_token_takes_a_seat_and_can_be_banned` tries `certify`.
