"""What the set-ups of Celery, Dramatiq, Huey and RQ share."""

import logging
import re
import time
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from contextvars import ContextVar
from typing import Any, TypeVar

import redis  # type: ignore[import-not-found]

Reply = TypeVar("Reply")

ALLOW_OOM = "#!lua flags=allow-oom\n"
RUN_ANYWAY = ALLOW_OOM + "return redis.call(ARGV[1], KEYS[1], unpack(ARGV, 2))"
ADD_DATA = set("SET SETEX INCRBY HSET HSETNX HINCRBY HINCRBYFLOAT LPUSH RPUSH SADD ZADD XADD".split())
is_overdrawing = ContextVar("is_overdrawing", default=False)
# An `OOM` takes time, and puts a scheduler's jobs in doubt. So `insist` tries no plain write for this long after one.
FULL_SECONDS = 60
full_until = 0.0


def persist(request: Callable[[], Reply]) -> Reply:
    """Makes a request until it is answered. It must be safe to repeat, since a try that fails may have been applied."""
    while True:
        try:
            return request()
        except redis.AuthenticationError:
            raise
        except (redis.ConnectionError, redis.TimeoutError, redis.exceptions.TryAgainError) as error:
            cause = error
        except redis.ResponseError as error:
            # A transaction's error has other words before its code.
            if not any(sign in str(error) for sign in ["UNKNOWN", "TRYAGAIN", "Transaction not applied"]):
                raise
            cause = error
        logging.getLogger(__name__).warning("Trying again in a second, after: %s", cause)
        time.sleep(1)


def is_full(error: Exception) -> bool:
    return isinstance(error, redis.OutOfMemoryError) or bool(re.search(r"\bOOM\b", str(error)))


def await_room(request: Callable[..., Reply], *args: Any, **options: Any) -> Reply:
    """Makes a write until its shard has room for it. One that gets `OOM` has not been applied."""
    while True:
        try:
            return request(*args, **options)
        except redis.ResponseError as error:
            if not is_full(error):
                raise
            logging.getLogger(__name__).warning("Trying again in a second, after: %s", error)
        time.sleep(1)


def insist(request: Callable[..., Reply], *args: Any, **options: Any) -> Reply:
    """Makes a worker's write even if its shard is full, since only workers can drain that."""
    global full_until
    if time.monotonic() > full_until:
        try:
            return request(*args, **options)
        except redis.ResponseError as error:
            if not is_full(error):
                raise
            full_until = time.monotonic() + FULL_SECONDS
    with overdraft():
        return await_room(request, *args, **options)


@contextmanager
def overdraft() -> Iterator[None]:
    """Commands that add data go as scripts meanwhile, which a shard takes up to its hard limit."""
    token = is_overdrawing.set(True)
    try:
        yield
    finally:
        is_overdrawing.reset(token)


def as_sent(words: Any) -> Any:
    if is_overdrawing.get() and words[0] in ADD_DATA:
        return ("EVAL", RUN_ANYWAY, 1, words[1], words[0], *words[2:])
    return words


# The libraries make their own connections, of several classes. Outside an overdraft this changes nothing.
Connection = redis.connection.AbstractConnection
send_command, pack_commands = Connection.send_command, Connection.pack_commands
Connection.send_command = lambda self, *words, **options: send_command(self, *as_sent(words), **options)
Connection.pack_commands = lambda self, commands: pack_commands(self, map(as_sent, commands))
