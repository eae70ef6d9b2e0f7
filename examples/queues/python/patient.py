"""What the set-ups of Celery, Dramatiq and Huey share."""

import logging
import time
from collections.abc import Callable
from typing import Any, TypeVar

import redis  # type: ignore[import-not-found]

Reply = TypeVar("Reply")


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


def await_room(request: Callable[..., Reply], *args: Any, **options: Any) -> Reply:
    """Makes a write until its shard has room for it. One that gets `OOM` has not been applied."""
    while True:
        try:
            return request(*args, **options)
        except redis.ResponseError as error:
            if not isinstance(error, redis.OutOfMemoryError) and "OOM" not in str(error):
                raise
            logging.getLogger(__name__).warning("Trying again in a second, after: %s", error)
        time.sleep(1)
