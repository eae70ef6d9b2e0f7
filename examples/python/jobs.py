"""A job queue on Waybill with redis-py. Usage: python jobs.py [--plain] NODE [NODE ...]

A NODE is HOST:PORT, or cluster:HOST:PORT,HOST:PORT,... with the cluster addresses of one region.
"""

import logging
import re
import sys
import threading
import time
import uuid
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress

import redis
from redis.backoff import NoBackoff
from redis.cluster import ClusterNode
from redis.exceptions import ClusterError, RedisClusterException, TryAgainError
from redis.retry import Retry

JOBS = 40
# The {tag} keeps these keys in one slot, so that a job can move between them atomically.
TAG = "{jobs-python}"
READY, TAKEN = f"{TAG}:ready", f"{TAG}:taken"
LEASE_MS = 10_000

# By default redis-py sends a command again after a timeout or a dropped connection, which would
# push a job twice, or pop two and return one.
SETTINGS = {"retry": Retry(NoBackoff(), 0), "socket_timeout": 5, "decode_responses": True}

# A pipeline's error names its command first.
PASSING_CODES = re.compile(r"(^|caused error: )(TRYAGAIN|UNKNOWN)")

# A cluster client raises the last two when it finds no node, or has had TRYAGAIN many times.
PASSING_ERRORS = (
    redis.ConnectionError,
    redis.TimeoutError,
    TryAgainError,
    RedisClusterException,
    ClusterError,
)


def host_and_port(address):
    host, port = address.rsplit(":", 1)
    return host, int(port)


def connect(address):
    if address.startswith("cluster:"):
        return connect_to_cluster(address.removeprefix("cluster:").split(","))
    return redis.Redis(*host_and_port(address), **SETTINGS)


def connect_to_cluster(addresses):
    """Its pipelines re-send whatever the settings say, so each write in one needs WB.ONCE."""
    nodes = [ClusterNode(*host_and_port(address)) for address in addresses]
    client = redis.RedisCluster(startup_nodes=nodes, dynamic_startup_nodes=False, **SETTINGS)
    threading.Thread(target=refresh_slots, args=[client], daemon=True).start()
    return client


def refresh_slots(client):
    """No node sends MOVED, so nothing else would bring it back to a node that has returned."""
    while True:
        time.sleep(5)
        with suppress(redis.RedisError, RedisClusterException):
            client.nodes_manager.initialize(disconnect_startup_nodes_pools=False)


def retry(client, *command):
    return repeat(client.execute_command, *command)


def repeat(request, *args):
    """Makes a request until it is answered. Only for one that is harmless to repeat."""
    deadline = time.monotonic() + 60  # Well within the five minutes that WB.ONCE remembers.
    while True:
        try:
            return request(*args)
        except (redis.RedisError, RedisClusterException) as error:
            has_passing_code = PASSING_CODES.search(str(error))
            passing = has_passing_code or isinstance(error, PASSING_ERRORS)
            if not passing or time.monotonic() > deadline:
                raise
            time.sleep(0.2)


def once(*command):
    """Gives a write an id, with which it runs exactly once however often it is sent."""
    return "WB.ONCE", f"{TAG}{uuid.uuid4()}", *command


def produce(client):
    # A transaction may span shards, but a cluster client would refuse to send it.
    is_cluster = isinstance(client, redis.RedisCluster)
    job = f"{TAG if is_cluster else 'job'}:{uuid.uuid4()}"
    save = once("HSET", job, "state", "queued", "to", "someone@example.com")
    push = once("RPUSH", READY, job)
    if is_cluster:
        # It might send a pipeline's parts side by side.
        retry(client, *save)
        retry(client, *push)
    else:
        repeat(enqueue, client, save, push)
    return job


def enqueue(client, save, push):
    """In a pipeline both take one commit, and the push fails if the save does."""
    client.pipeline(transaction=False).execute_command(*save).execute_command(*push).execute()


def work(client, stop):
    while not stop.is_set():
        # If the reply is lost or this worker dies, the job comes back when its lease ends.
        for token, job, _ in retry(client, "WB.TAKE", READY, TAKEN, LEASE_MS, "BLOCK", 1000) or []:
            # The hash was written in another region, but before the push, so it can be seen here.
            assert retry(client, "HGET", job, "to") == "someone@example.com"
            repeat(book, client, token, job)


def book(client, token, job):
    transaction = client.pipeline(transaction=True)
    transaction.execute_command("WB.DONE", TAKEN, token)
    transaction.hincrby(job, "runs", 1)
    transaction.hset(job, "state", "done")
    try:
        transaction.execute()
    except redis.ResponseError as error:
        # It was booked already, or another worker has it now. Nothing has changed.
        if "STALE" not in str(error):
            raise


def work_plainly(client):
    """Prints jobs until it pops "stop". One whose reply is lost goes to the unclaimed ledger."""
    while True:
        # A repeat is a new pop, so it needs no WB.ONCE.
        popped = retry(client, "BLPOP", f"{TAG}:plain", 1)
        if popped and popped[1] == "stop":
            return
        if popped:
            print(popped[1] + "\n", end="", flush=True)
            time.sleep(0.2)  # The real work goes here.


def run_batch(producer, pool, workers):
    jobs = list(pool.map(produce, [producer] * JOBS))
    for job in jobs:
        while retry(producer, "HGET", job, "state") != "done":
            if any(worker.done() for worker in workers):
                raise RuntimeError("a worker failed")
            time.sleep(0.05)
    return jobs


def main(addresses):
    if addresses[0] == "--plain":
        with ThreadPoolExecutor(len(addresses)) as pool:
            return list(pool.map(work_plainly, map(connect, addresses[1:])))

    producer, stop = connect(addresses[0]), threading.Event()
    with ThreadPoolExecutor(len(addresses) + JOBS) as pool:
        workers = [pool.submit(work, connect(address), stop) for address in addresses]
        try:
            jobs = run_batch(producer, pool, workers)
            while retry(producer, "GET", "repeat"):
                jobs += run_batch(producer, pool, workers)
        finally:
            stop.set()
            for worker in workers:
                worker.result()
    assert all(retry(producer, "HGET", job, "runs") == "1" for job in jobs)
    print(f"redis-py: {len(jobs)} jobs done, each once")


if __name__ == "__main__":
    logging.disable()  # It would log every failed refresh, and each command reports its own error.
    main(sys.argv[1:] or sys.exit(__doc__))
