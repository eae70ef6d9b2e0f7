# Logins by certificate, and on the HTTP port

**Decision.** A user's certificate comes from the cluster's authority and names `USER.user.CLUSTER.waybill`. The HTTP port
has one password of its own, kept in a file. Both stand. The alternatives below were weighed, not built.

## The HTTP port

Four kinds of caller use the port: browsers, Prometheus, `waybill status`, and nodes that gather each other's reports for the live page.

- **The cluster's users.** The port has no TLS, so every scrape would send in the clear a password that reads data. A node knows only
  hashes, so it would have to pass its viewer's password on to all the others. And each guess would cost an Argon2 hash.
- **TLS on the port, with certificates.** Browsers would need the cluster's authority, and balancers' health checks would need TLS.
- **A password that opens nothing else.** Whoever overhears it gains only the reports that they already overhear. All four callers
  can use it as they are. We chose this.

## Certificates

A certificate's common name could have named the user. But under a company's shared authority, any certificate for "admin" would then open every
cluster. Nodes' certificates already carry the cluster in a DNS name, so users' do too, with one more label so that neither passes for the other.
A user must opt in, which also gives a way to revoke. TLS sessions are not resumed while any user has opted in, since
resuming skips the check of the certificate's dates.
