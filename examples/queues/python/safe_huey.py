"""A Huey that drops no task while its shard is full."""

from functools import partial
from typing import Any

import huey  # type: ignore[import-not-found]
from patient import await_room


class SafeHuey(huey.RedisHuey):  # type: ignore[misc]
    """Waits for room. Huey's own drops a task that it has taken if it cannot schedule it, or store its error."""

    def create_storage(self) -> Any:
        storage = super().create_storage()
        if not self.immediate:
            storage.conn.execute_command = partial(await_room, storage.conn.execute_command)
        return storage
