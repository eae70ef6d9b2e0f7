"""What safe_celery.py and safe_dramatiq.py share."""

import logging
import time
from collections.abc import Callable
from typing import TypeVar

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
