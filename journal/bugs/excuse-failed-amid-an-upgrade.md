# `excuse --region` failed amid an upgrade, though it had worked

**Fixed.** An independent check of the operator's tools found it, on real processes.

**How it showed.** It exited with 1, and named a node of 0.2.0 as refusing.

**Cause.** That release does not know the command, and has no need of it.

**Fix.** Only nodes whose reports show level 3 or more are told.

**Test.** None in the suite, which has no program of 0.2.0. We checked it on a cluster of both programs.
