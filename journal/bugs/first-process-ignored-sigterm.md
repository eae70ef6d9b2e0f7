# A container's node ignored SIGTERM while it recovered

A node set its handlers only when it began to serve, and relied on the default action until then. The kernel skips that action for
the first process of a PID namespace. Under `unshare --pid`, a node that got SIGTERM while it read its disk still handed out jobs 20 s later.

The handlers are now set first of all, in `node`, `serve` and `join`. They exit with 0 at once, except while the node serves clients.
To note the signal and act on it after recovery would have been simpler, but a large recovery can outlast a pod's grace period.

Reading the code showed three more such times:

- A spare that had been given a seat kept the signal waiting through its whole recovery.
- A signal that came after a node had left for a restart was forgotten, and the node started again.
- An `exec` resets the handlers. The signals are now blocked across it, so they stay pending. That is done only for a program that says it will unblock them.

A signal in the first milliseconds of a new container, before `main`, is still dropped by the kernel.

The test is `a_node_that_has_yet_to_serve_handles_a_signal_to_stop`.
