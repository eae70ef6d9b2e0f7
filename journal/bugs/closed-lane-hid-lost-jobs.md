# `waybill lost` left out a region whose lane was closed

**Fixed.** Found by the audit, on slow links.

**How it showed.** The jobs that had been taken through one region counted as in flight, though its node still wrote through the others.

**Cause.** A node counted as cut off if none of its *nearest* replicas took writes.

**Fix.** It is not cut off while one of its replicas and an open one in another region hear each other over their own link. A write that waits there still holds the verdict back.

**Test.** `a_node_whose_lane_is_closed_is_cut_off_only_if_it_is_deaf_or_unheard`.
