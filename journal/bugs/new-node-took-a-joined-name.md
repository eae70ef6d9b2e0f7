# `add-shards` took the name of a machine that had joined

**Fixed.** Found by an independent test of the operator's tools.

**How it showed.** Two machines were invited as `eu-1` and `ap-1`, and took seats. `add-shards` gave its new nodes the same names, and `apply` exited with 0.
Every node then had the two holders at the new hosts' addresses. Neither could start again, so their shard lost its majority.

**Cause.** Names and ports were chosen against the cluster file, which does not list the machines that have joined.

**Fix.** They are now chosen against those too. And every node refuses a file whose new `[[node]]` table has the name of a joined machine at another address, which covers edits by hand.

**Cost.** None. Nodes of release 0.2.1 make no such check.

**Test.** `a_new_node_gets_neither_the_name_nor_the_ports_of_a_spare_that_has_joined`.
