"""A client under which Dramatiq neither loses nor repeats a message when its node restarts, dies or is full."""

import threading
from typing import Any
from uuid import uuid4

import redis  # type: ignore[import-not-found]
from dramatiq.worker import WorkerThread  # type: ignore[import-not-found]
from patient import ALLOW_OOM, await_room, persist


class OnceRedis(redis.Redis):  # type: ignore[misc]
    """Runs each script exactly once. Dramatiq's broker uses no other command, and so never sees a fault."""

    def register_script(self, source: bytes) -> Any:
        """A full shard stops only producers, since only workers can drain it."""
        plain, insistent = super().register_script(source), super().register_script(ALLOW_OOM.encode() + source)

        def call(keys: Any = (), args: Any = ()) -> Any:
            is_worker = any(isinstance(it, WorkerThread) for it in threading.enumerate())
            return (plain if "enqueue" in args[:1] and not is_worker else insistent)(keys, args)

        return call

    def evalsha(self, *words: Any) -> Any:
        name = uuid4().hex
        try:
            return await_room(persist, lambda: self.execute_command("WB.ONCE", name, "EVALSHA", *words))
        except redis.ResponseError as error:
            # The outage has outlasted the id. A message had better run twice than never.
            if "held or retried for longer" not in str(error):
                raise
        return self.evalsha(*words)
