# The busiest queues

| Need | Rejected | Chosen |
|---|---|---|
| Which queues to show | A scan of the keys, which grows with them. A setting, which nobody has made on the day of an outage. | Each replica samples its ops, about 250 of a million, and follows 16 keys. |
| A list's oldest job | A stamp on each item: 8 bytes each, and a new format. | Count what has come and gone, once a second. |

None of it is replicated. So after a restart, a queue that no write names is not shown, and ages begin anew.
