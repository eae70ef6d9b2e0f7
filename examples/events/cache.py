"""redis-py's client-side cache: cache.py plain|cluster NEAR FAR"""

import sys
import time
from typing import Any

import redis  # type: ignore[import-not-found]
from redis.cache import CacheConfig  # type: ignore[import-not-found]


def connect(address: str, **options: Any) -> Any:
    host, port = address.split(":")
    kind = redis.RedisCluster if sys.argv[1] == "cluster" else redis.Redis
    return kind(host=host, port=int(port), **options)


reader = connect(sys.argv[2], protocol=3, cache_config=CacheConfig())
writer = connect(sys.argv[3])
for key in [f"redis-py:{sys.argv[1]}:{number}" for number in range(8)]:
    writer.set(key, "old")
    # A hit gives the same object again.
    first = reader.get(key)
    assert first == b"old" and reader.get(key) is first, "it was not cached"
    writer.set(key, "new")
    deadline = time.monotonic() + 30
    while reader.get(key) != b"new":
        assert time.monotonic() < deadline, "the old value stays"
        time.sleep(0.001)
