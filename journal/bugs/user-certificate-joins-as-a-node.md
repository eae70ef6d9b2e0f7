# A user's certificate worked as a node's key

**Fixed.**

**How it showed.** An independent check of logins gave the certificate of a confined, read-only user to the peer port, under the name `worker.user`. The node admitted it. With the unchanged `join` and `export` it then
read the cluster file and all data, and spread a file that made it an admin. The certificate of a removed user worked too.

**Cause.** A node's certificate names `NODE.CLUSTER.waybill`, and a user's `USER.user.CLUSTER.waybill`. The two were meant to differ by a dot, but only the names in `[[node]]` tables were checked for dots. A link for news takes any name,
since a spare that joins by token is in no file.

**Fix.** `Config::check_not_banned`, which both ends of every link already ask, refuses a name that ends in `.user`, in any case of letters. So a spare that got in under such a name is also no longer listed or dialled.
A `[[spare]]` table with such a name is an error, since its certificate would log in as that user.

Two other rules were considered. Refusing every name with a dot would shut out spares that 0.2.0 accepted, such as `spare.eu`. Demanding that a peer's certificate be valid for servers would not help an operator whose own authority puts
both uses, or none, in a user's certificate.

**Cost.** None. Every certificate of 0.2.0 keeps working.

**Test.** `a_users_certificate_opens_no_link_under_any_name`, in `crates/node/src/news/link.rs`.
