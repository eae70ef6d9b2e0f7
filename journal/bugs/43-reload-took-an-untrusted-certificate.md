# 43. A reload took a certificate that no peer would accept

**Fixed.**

**How it showed.** A node was given a certificate of an authority that was not in `ca.pem`. It logged "reloaded", and was cut off as soon as its links were next dialled.

**Cause.** A node checked only the name in its own certificate.

**Fix.** At a start and at a reload, a node that has peers verifies its own certificate as they would, for both ends of a link. At a reload it also does so against the authorities that it had before,
since its peers may still have those. Files that have not changed pass, so an expired certificate keeps no user from being removed. A node cannot see whether a peer has reloaded a new authority.

**Cost.** A node with peers does not start if its certificate is not valid by its own date. An authority cannot be added and used in one reload.

**Test.** `a_certificate_that_peers_would_refuse_is_refused_at_a_reload_and_at_a_start`, in `crates/waybill/tests/deploying.rs`.
