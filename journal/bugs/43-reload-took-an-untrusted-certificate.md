# 43. A reload took a certificate that no peer would accept

**Fixed.**

**How it showed.** A node was given a certificate of an authority that was not in `ca.pem`. It logged "reloaded", and was cut off as soon as its links were next dialled.

**Cause.** A node checked only the name in its own certificate.

**Fix.** At a start and at a reload, a node that has peers verifies its own certificate as they would, for both ends of a link. At a reload it also does so against the authorities that it had before,
since its peers may still have those. Files that have not changed pass, so an expired certificate keeps no user from being removed.

That left two siblings: a reload could drop an authority while peers still showed certificates of it, or use one that a peer had not loaded. Open links keep their first certificates, so they cannot tell. A reload that changes the node's
certificate or authorities now dials every other node with the new ones. It is refused if TLS fails where it did not with the old ones, or if it drops an authority and a node does not answer.

A restart could still do both, and the node then ran on, cut off. So the data folder records which certificates the node last ran with, and a start with others dials every node too. It fails if so many refuse
that one of its replicas could not start. If fewer do, it logs their names and goes on, since that is how a node whose key has leaked is shut out.

**Cost.** A node with peers does not start if its certificate is not valid by its own date. An authority cannot be added and used in one reload. While a node is down, only a restart drops an authority. A reload of certificates waits up to 12 s for a node that hangs, and a SIGTERM waits behind it.
A start with changed certificates waits as long. If all nodes get a new authority by restarts alone, the first ones fail until enough of the others have stopped.

**Test.** `a_certificate_that_peers_would_refuse_is_refused_at_a_reload_and_at_a_start`, `a_reload_is_refused_while_a_peer_lacks_the_new_authority_or_needs_the_old`
and `a_start_is_refused_if_its_changed_certificates_would_cut_it_off`, in `crates/waybill/tests/deploying.rs`.

An independent check read the reload's code and ran the second test ten times, and found nothing new. Another tried the start on real processes: a cold start with renewed certificates, the documented change of authority, and a peer that hangs all went well.
But once all certificates had expired, the first two nodes that were restarted with new ones exited, since their peers still showed the old. A peer whose certificate has expired no longer counts as refusing.
Its test is `a_peer_whose_certificate_has_expired_keeps_no_renewed_node_from_starting`, in `crates/node/src/trial.rs`. An independent check read that repair, and found nothing new.
