# 41. A path with a small MTU stranded a replica for good

**Fixed.**

**How it showed.** One region's paths silently dropped packets above 1,400 bytes. After its disk was wiped, every copy of the state broke off after 10 s and began again.

**Cause.** Only live and gateway links kept to small segments. The others relied on the kernel's probing, which takes longer than a transfer waits, and is off in a container.

**Fix.** The listeners of the peer port and the HTTP port limit segments to 1,220 bytes. That binds both directions of every connection, whoever dials. A path must still carry 1,280 bytes, as IPv6 demands.

**Cost.** Bulk links and transfers send about a fifth more packets, and links inside a region use no jumbo frames.

**Test.** `the_ports_that_other_regions_dial_keep_to_small_segments`, in `crates/waybill/tests/deploying.rs`.

**Checked.** An independent check read the change and repeated the case on real processes, and found no fault.
