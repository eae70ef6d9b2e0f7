# 32. A published message was copied for each node that has a subscriber

**Fixed.**

**How it showed.** With subscribers on 24 nodes, one `MULTI` that published 45 MiB grew one node by 2.2 GiB.

**Cause.** Each node's poll got its own encoding of the messages, all in one turn, and its link copied that again.

**Fix.** An envelope with 1 MiB of messages is encoded once, when a poll first needs it, and is an answer of its own. Other answers stay under 2 MiB. A link sends any answer of 256 KiB or more without copying it.

**Cost.** The encoding is kept for as long as its messages are, so a replica's recent messages can take twice their 64 MiB. A node needs up to two more polls around a large envelope. Each link still takes its own checksum.

**Test.** `polls_share_one_encoding_of_a_large_message_and_miss_none_around_it` in `replica`, and `a_large_answer_is_sent_as_any_other_but_is_not_copied` in `node`.
An independent check sent 300 messages of up to 1 MiB, alone and in transactions, and three regions got them all in order.
