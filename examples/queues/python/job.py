"""The job and the producer's loop that the Python libraries share. ../README.md describes both."""

import asyncio
import os
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from redis import ConnectionError, Redis
from redis.backoff import ConstantBackoff
from redis.retry import Retry

URL = os.environ["REDIS_URL"]
# redis-py must wait for a reply for longer than the hold.
PATIENT_URL = URL.partition("?")[0] + "?socket_timeout=700"
FOLDER = Path(os.environ["JOB_FOLDER"])
# Turns on features that write before a job runs, for the trial of a full shard.
WRITES_FIRST = "WRITES_FIRST" in os.environ
STORES_RESULTS = "NO_RESULTS" not in os.environ
DELAY_SECONDS = 2
PRODUCER_THREADS = 25


class FirstAttempt(Exception):
    pass


def reconnecting():
    """A worker's client, which goes on by itself after its node has restarted."""
    return Redis.from_url(PATIENT_URL, retry=Retry(ConstantBackoff(1), 700, (ConnectionError,)))


def record(event, name):
    with open(FOLDER / "events", "a") as events:
        events.write(f"{event} {name} {os.environ['REGION']} {time.time()}\n")


def perform(name):
    if name.startswith("retried") and not (FOLDER / name).exists():
        (FOLDER / name).touch()
        record("failed", name)
        raise FirstAttempt(name)
    record("ran", name)
    return name


def delay_of(name):
    return DELAY_SECONDS if name.startswith("delayed") else None


def produce(enqueue):
    """Calls enqueue(name) for each line of the input."""

    def attempt(name):
        try:
            enqueue(name)
            record("queued", name)
        except Exception as error:
            print(name, repr(error), file=sys.stderr)
            record("error", name)

    with ThreadPoolExecutor(PRODUCER_THREADS) as pool:
        for line in sys.stdin:
            pool.submit(attempt, line.strip())


async def produce_async(enqueue):
    """As produce, where enqueue(name) is to be awaited."""
    loop = asyncio.get_running_loop()
    await asyncio.to_thread(produce, lambda name: asyncio.run_coroutine_threadsafe(enqueue(name), loop).result())
