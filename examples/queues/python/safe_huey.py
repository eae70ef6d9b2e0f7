"""A Huey whose consumers drop no task while their shard is full."""

from functools import partial
from logging import getLogger
from typing import Any

import huey  # type: ignore[import-not-found]
import redis  # type: ignore[import-not-found]
from patient import await_room


def put_or_drop_result(put: Any, key: str, value: bytes, is_result: bool = False) -> None:
    """A task's error is stored before its retry. To wait for room here would keep a backlog from draining."""
    try:
        put(key, value, is_result)
    except redis.OutOfMemoryError as error:
        if not is_result:
            raise
        getLogger(__name__).warning("The result of %s is not stored: %s", key, error)


class SafeHuey(huey.RedisHuey):  # type: ignore[misc]
    def create_consumer(self, **options: Any) -> Any:
        """Huey's own drops a task that it has taken, and then cannot schedule or queue again."""
        self.storage.enqueue = partial(await_room, self.storage.enqueue)
        self.storage.add_to_schedule = partial(await_room, self.storage.add_to_schedule)
        self.storage.put_data = partial(put_or_drop_result, self.storage.put_data)
        return super().create_consumer(**options)
