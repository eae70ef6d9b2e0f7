"""A Huey whose consumers drop no task while their shard is full, and can move any number of due tasks."""

from contextlib import nullcontext
from contextvars import ContextVar
from functools import partial
from logging import getLogger
from typing import Any

import huey  # type: ignore[import-not-found]
import redis  # type: ignore[import-not-found]
from patient import insist, is_full, overdraft

# For each second between two rounds of the scheduler. A stopping node waits until about so many have been queued.
DUE_TASKS_MAX = 400
TAKE_DUE_TASKS = """
local due = redis.call('ZRANGEBYSCORE', KEYS[1], '-inf', ARGV[1], 'LIMIT', 0, {most})
if #due > 0 then redis.call('ZREMRANGEBYRANK', KEYS[1], 0, #due - 1) end
return due
"""
is_scheduler = ContextVar("is_scheduler", default=False)


def push(enqueue: Any, *args: Any, **options: Any) -> None:
    """The scheduler sends a script at once. An `OOM` would put all the tasks that it has taken in doubt."""
    with overdraft() if is_scheduler.get() else nullcontext():
        insist(enqueue, *args, **options)


def put_or_drop_result(put: Any, key: str, value: bytes, is_result: bool = False) -> None:
    """A task's error is stored before its retry. Results pile up, so only a chord's get an overdraft."""
    if not is_result or key.startswith("chord:"):
        insist(put, key, value, is_result)
        return
    try:
        put(key, value, is_result)
    except redis.ResponseError as error:
        if not is_full(error):
            raise
        getLogger(__name__).warning("The result of %s is not stored: %s", key, error)


class SafeHuey(huey.RedisHuey):  # type: ignore[misc]
    def read_schedule(self, *args: Any, **options: Any) -> Any:
        is_scheduler.set(True)
        return super().read_schedule(*args, **options)

    def create_consumer(self, **options: Any) -> Any:
        """Huey's own drops a task that it has taken, and then cannot schedule, lock or queue again."""
        self.storage.enqueue = partial(push, self.storage.enqueue)
        # The last two are for locks, rate limits and chords.
        for name in ["add_to_schedule", "put_if_empty", "incr"]:
            setattr(self.storage, name, partial(insist, getattr(self.storage, name)))
        self.storage.put_data = partial(put_or_drop_result, self.storage.put_data)
        # Huey's own script takes all due tasks, and so can be too costly at every try.
        most = DUE_TASKS_MAX * int(options.get("scheduler_interval", 1))
        self.storage._pop = self.storage.conn.register_script(TAKE_DUE_TASKS.format(most=most))
        return super().create_consumer(**options)
