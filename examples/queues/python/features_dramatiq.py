"""Tries Dramatiq's other features, with the worker in another region than the client."""

import dramatiq
from dramatiq.brokers.redis import RedisBroker
from dramatiq.middleware import GroupCallbacks
from dramatiq.rate_limits import BucketRateLimiter, ConcurrentRateLimiter, WindowRateLimiter, backends
from dramatiq.results import Results
from dramatiq.results.backends import RedisBackend

from features import BACKLOG, PATIENCE, URL, feature, try_all, until
from safe_dramatiq import OnceRedis

broker, limits = RedisBroker(client=OnceRedis.from_url(URL)), backends.RedisBackend(url=URL)
broker.add_middleware(Results(backend=RedisBackend(url=URL)))
broker.add_middleware(GroupCallbacks(limits))
dramatiq.set_broker(broker)
redis = broker.client
WAIT = {"block": True, "timeout": PATIENCE * 1000}


@dramatiq.actor(store_results=True, max_retries=0)
def add(a, b):
    return a + b


@dramatiq.actor
def note(key):
    redis.incr(key)


@feature
def results():
    assert add.send(1, 2).get_result(**WAIT) == 3


@feature
def pipelines():
    assert (add.message(1, 2) | add.message(3)).run().get_result(**WAIT) == 6


@feature
def groups_with_callbacks():
    group = dramatiq.group(add.message(n, n) for n in range(5))
    group.add_completion_callback(note.message("completed"))
    assert list(group.run().get_results(**WAIT)) == [0, 2, 4, 6, 8]
    until(lambda: redis.get("completed") == b"1")


@feature
def dead_letters():
    add.send(1, "x")
    until(lambda: redis.zcard("dramatiq:default.XQ") == 1)
    broker.join("default")


@feature
def rate_limits():
    for limiter in [
        ConcurrentRateLimiter(limits, "concurrent", limit=1),
        BucketRateLimiter(limits, "bucket", limit=1, bucket=10**12),
        WindowRateLimiter(limits, "window", limit=1, window=60),
    ]:
        with limiter.acquire(), limiter.acquire(raise_on_failure=False) as again:
            assert not again


@feature
def taking_jobs_back_from_dead_workers():
    """Every process that ever sent a job counts as a worker, and each is looked for among all keys."""
    for start in range(0, BACKLOG, 1000):
        redis.mset({f"result-{n}": 1 for n in range(start, start + 1000)})
    redis.zadd("dramatiq:__heartbeats__", {f"dead-{n}": 1 for n in range(10)})
    message = note.message("rescued")
    redis.hset("dramatiq:default.msgs", "held", message.copy(options={"redis_message_id": "held"}).encode())
    redis.sadd("dramatiq:__acks__.dead-0.default", "held")
    RedisBroker(url=URL, maintenance_chance=10**6).enqueue(note.message("other"))
    until(lambda: redis.get("rescued") == b"1")


if __name__ == "__main__":
    try_all("dramatiq features_dramatiq --processes 1")
