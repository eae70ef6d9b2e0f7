"""An RQ worker that loses no job at a warm shutdown, and queues none twice when it reconnects."""

from typing import Any
from uuid import uuid4

import redis  # type: ignore[import-not-found]
import rq  # type: ignore[import-not-found]

# An idle worker notices within this time that it is to stop.
LISTEN_SECONDS = 5
# Longer than any outage through which a worker goes on trying.
RECEIPT_SECONDS = 24 * 3600


def moves_a_job(name: str, key: Any = "", *_: Any) -> bool:
    return name in ("LPUSH", "RPUSH") or str(key).startswith("rq:scheduled:")


class OncePipeline(redis.client.Pipeline):  # type: ignore[misc]
    """A transaction that queues or schedules a job leaves a receipt, and is sent again only if that is missing."""

    def execute(self, raise_on_error: bool = True) -> Any:
        commands, receipt = self.command_stack, f"rq:receipt:{uuid4().hex}"
        # redis-py does not send a watched transaction again.
        if self.watching or not any(moves_a_job(*words) for words, _ in commands):
            return super().execute(raise_on_error)

        def attempt(pipeline: Any) -> None:
            if not pipeline.exists(receipt):
                pipeline.multi()
                pipeline.scripts |= self.scripts
                pipeline.command_stack += commands
                pipeline.set(receipt, 1, ex=RECEIPT_SECONDS)

        with self:
            return redis.Redis(connection_pool=self.connection_pool).transaction(attempt, receipt)[:-1]


class OnceRedis(redis.Redis):  # type: ignore[misc]
    def pipeline(self, transaction: bool = True, shard_hint: Any = None) -> Any:
        return OncePipeline(self.connection_pool, self.response_callbacks, transaction, shard_hint)


class SafeWorker(rq.Worker):  # type: ignore[misc]
    """Stops only between jobs. RQ's own counts as idle for three writes after its pop, and then exits at once."""

    def __init__(self, *args: Any, connection: Any, **options: Any) -> None:
        super().__init__(*args, connection=OnceRedis(connection_pool=connection.connection_pool), **options)

    def _shutdown(self) -> None:
        self._stop_requested = True

    def dequeue_job_and_maintain_ttl(self, timeout: int | None, max_idle_time: int | None = None) -> Any:
        # These give up by themselves.
        if timeout is None or max_idle_time is not None:
            return super().dequeue_job_and_maintain_ttl(timeout, max_idle_time)
        while not self._stop_requested:
            if taken := super().dequeue_job_and_maintain_ttl(timeout, LISTEN_SECONDS):
                return taken
        return None
