# `CLIENT REPLY ON` went unanswered, and `RESET` forgot the library

**Fixed.** Found by an independent test of the clients.

**How it showed.** After `CLIENT REPLY SKIP`, a `CLIENT REPLY ON` got no `OK`, so the client's replies were off by one. After `RESET`, a connection had no library name, and so lost its library's shorter time for a late reply.

**Cause.** `ON` left the skip in force, and `RESET` made the whole profile anew.

**Fix.** As in Redis, `ON` ends a skip, `SKIP` does nothing while replies are off, and `RESET` keeps the library. Redis 7.0 and 8.8 do skip the reply to a `RESET` behind `SKIP`, so that stays.

**Cost.** None.

**Tests.** `client_reply_on_is_always_answered` and `reset_keeps_the_name_of_the_library`.
