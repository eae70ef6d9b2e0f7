#!/usr/bin/env python3
"""Has redis-py clients in every region contend for a few keys across shards, and prints their times and errors.

Usage: scripts/contend.py WAYBILL [SECONDS [SCENE...]]
"""

import collections
import json
import pathlib
import random
import subprocess
import sys
import tempfile
import threading
import time
from collections.abc import Callable

import redis  # type: ignore[import-not-found]

KEYS = [f"key:{number}" for number in range(20)]
COUNTERS = ["a", "b", "c"]
Request = Callable[[redis.Redis], object]


def some_keys() -> list[str]:
    return random.sample(KEYS, 4)


def mset(client: redis.Redis) -> object:
    return client.mset(dict.fromkeys(some_keys(), "1"))


def delete(client: redis.Redis) -> object:
    return client.delete(*some_keys())


def incr(client: redis.Redis) -> object:
    return client.incr(random.choice(KEYS))


def script(client: redis.Redis) -> object:
    return client.eval("return redis.call('INCR', KEYS[1])", 1, random.choice(KEYS))


def pipeline(client: redis.Redis, length: int = 4) -> object:
    pipe = client.pipeline(transaction=False)
    for key in random.choices(KEYS, k=length):
        pipe.set(key, "1")
    return pipe.execute()


def long_pipeline(client: redis.Redis) -> object:
    return pipeline(client, 100)


def count(client: redis.Redis) -> object:
    pipe = client.pipeline()
    for key in COUNTERS:
        pipe.incr(key)
    counts = pipe.execute()
    if len(set(counts)) > 1:
        raise redis.RedisError(f"half applied: {counts}")
    return counts


def enqueue(client: redis.Redis) -> object:
    queue = f"{{{random.choice(COUNTERS)}}}queue"
    return client.pipeline().incr(random.choice(KEYS)).rpush(queue, "job").execute()


def watched(client: redis.Redis) -> object:
    with client.pipeline() as pipe:
        pipe.watch("a")
        pipe.multi()
        return pipe.incr("a").incr("b").incr("c").execute()


def flush(client: redis.Redis) -> object:
    return client.flushall()


def huge(client: redis.Redis) -> object:
    return client.mset({f"huge:{number}": "x" * 100 for number in range(25000)})


SCENES: dict[str, dict[Request, int]] = {
    "alone": {mset: 1},
    "counts": {count: 100},
    "plain": {mset: 12, delete: 12, incr: 12},
    "pipelines": {pipeline: 8, delete: 8},
    "long": {long_pipeline: 4, mset: 8, delete: 8, count: 8},
    "queues": {enqueue: 12, mset: 4, incr: 4},
    "all": {enqueue: 8, mset: 8, delete: 4, incr: 4, script: 4, pipeline: 4},
    "beside": {count: 1, pipeline: 4},
    "noticed": {mset: 1},
    "watched": {watched: 4},
    "flush": {flush: 1, mset: 8},
    "huge": {huge: 1},
}


def play(scene: str, addresses: list[str], seconds: float) -> None:
    times = collections.defaultdict(list)
    errors: collections.Counter[str] = collections.Counter()
    wins: collections.Counter[str] = collections.Counter()
    end = time.monotonic() + seconds

    def work(request: Request, address: str) -> None:
        client = redis.Redis.from_url(f"redis://{address}")
        while (began := time.monotonic()) < end:
            try:
                request(client)
                times[request.__name__].append(round(1000 * (time.monotonic() - began)))
                wins[address] += 1
            except redis.WatchError:
                continue
            except redis.RedisError as error:
                errors[f"{request.__name__}: {str(error).rpartition('error: ')[2]}"] += 1

    requests = [request for request, clients in SCENES[scene].items() for _ in range(clients)]
    threads = [
        threading.Thread(target=work, args=(request, addresses[5 * number % len(addresses)]))
        for number, request in enumerate(requests)
    ]
    for thread in threads:
        thread.start()
    for thread in threads:
        thread.join()
    for name, each in sorted(times.items()):
        each.sort()
        middle, tail = each[len(each) // 2], each[len(each) * 99 // 100]
        print(f"{scene}: {len(each)} of {name}, p50 {middle}, p99 {tail}, most {each[-1]} ms")
    if watched in requests:
        print(f"{scene}: wins by client: {sorted(wins.values())}")
    for error, number in errors.items():
        print(f"{scene}: {number} FAILED, {error}")


def main() -> None:
    waybill, seconds = sys.argv[1], float(sys.argv[2]) if sys.argv[2:] else 5
    with tempfile.TemporaryDirectory() as folder:
        up = [waybill, "local", "up", "--dir", folder, "--shards", "3", "--port", "0", "--detach"]
        subprocess.run(up, check=True, stdout=subprocess.DEVNULL)
        try:
            nodes = json.loads(pathlib.Path(folder, "nodes.json").read_text())
            for scene in sys.argv[3:] or SCENES:
                play(scene, [node["addr"] for node in nodes], seconds)
        finally:
            down = [waybill, "local", "down", "--dir", folder]
            subprocess.run(down, check=True, stdout=subprocess.DEVNULL)


if __name__ == "__main__":
    main()
