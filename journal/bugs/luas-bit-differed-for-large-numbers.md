# Lua's `bit` differed from Redis's for large numbers

**Found by** an independent test of the clients.

**How it showed.** A Bloom filter that a script had filled on Redis, with FNV-1a, called all 200 of its members absent.

**Cause.** We took a number modulo 2^32. Redis adds 2^52 + 2^51 and takes the low word of the sum, which is the same only below 2^51.

**Fix.** From level 4 we do as Redis does. A NaN stays 0, since its payload may differ between processors.

**Cost.** A script that hashes with such numbers gets other results once the upgrade is finished. What it has stored by them on Waybill must be built again.

**Test.** `bit_reads_large_numbers_as_redis_does`, whose results are from Redis 7.0 and 8.
