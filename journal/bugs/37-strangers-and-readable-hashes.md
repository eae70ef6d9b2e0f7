# 37. Strangers kept every slot or held gigabytes, and anyone could read the hashes

**Fixed.**

**How it showed.** Fifty connections that only sent `RESET` filled a node with `max_clients = 50` for good. 4,000 that sent more bytes behind a wrong password held 732 MiB.
`waybill init` and `waybill serve` wrote the cluster file with mode 644.

**Cause.** `RESET` made a new deadline to log in. Input that waits behind a password counted toward no limit.

**Fix.** A stranger keeps its deadline. All input of strangers counts toward 64 MiB of their own, so they evict only each other. Both commands write the file with mode 600.

**Cost.** During such a flood, a real client that has sent over 16 KiB behind its `AUTH` can be closed with `OOM`, with nothing applied. Another account needs a copy of the file to run `status`.

**Test.** `reset_gives_a_stranger_no_more_time` and `strangers_who_send_on_behind_their_passwords_evict_only_each_other`, in `crates/gateway/tests/login.rs`.
`only_its_owner_can_read_a_file_with_password_hashes`, in `crates/waybill/tests/deploying.rs`.

**Checked.** An independent check sent thousands of strangers, with and without TLS: unread errors, `QUIT` behind unread output, half handshakes, 16 KB passwords, and endless headers to the HTTP port. All were closed
by their deadline, none of the floods took over 105 MiB, and a user could log in after each.
