"""An RQ worker that loses no job when it stops, is killed or meets a full shard, and queues none twice."""

import time
from contextlib import suppress
from typing import Any
from uuid import uuid4

import redis  # type: ignore[import-not-found]
import rq  # type: ignore[import-not-found]
from patient import ALLOW_OOM, insist, is_full, overdraft

# An idle worker notices within this time that it is to stop.
LISTEN_SECONDS = 5
# Longer than any outage through which a worker goes on trying.
RECEIPT_SECONDS = 24 * 3600
# How often an idle worker with several queues reads whether one has a job.
POLL_SECONDS = 0.1
MOVE_FIRST = """
for _, queue in ipairs(KEYS) do
  local id = redis.call('LMOVE', queue, queue .. ':intermediate', 'LEFT', 'RIGHT')
  if id then return {queue, id} end
end
"""


def moves_a_job(name: str, key: Any = "", *_: Any) -> bool:
    return name in ("LPUSH", "RPUSH") or str(key).startswith("rq:scheduled:")


class OncePipeline(redis.client.Pipeline):  # type: ignore[misc]
    """A transaction that queues or schedules a job leaves a receipt, and is sent again only if that is missing."""

    command_stack: list[Any]
    scripts: set[Any]
    receipt: str | None = None

    def watch(self, *keys: Any) -> Any:
        self.receipt = self.receipt or f"rq:receipt:{uuid4().hex}"
        return super().watch(*keys, self.receipt)

    def execute(self, raise_on_error: bool = True) -> Any:
        commands, scripts = self.command_stack, self.scripts
        if not any(moves_a_job(*words) for words, _ in commands):
            return super().execute(raise_on_error)
        # RQ repeats its own watched transactions.
        if self.watching:
            return self.try_once(raise_on_error)
        while True:
            self.reset()
            self.watch()
            self.multi()
            self.command_stack, self.scripts = list(commands), scripts
            with suppress(redis.WatchError):
                return self.try_once(raise_on_error)

    def try_once(self, raise_on_error: bool) -> Any:
        receipt, self.receipt = self.receipt, None
        self.set(receipt, "applied", ex=RECEIPT_SECONDS)
        try:
            return super().execute(raise_on_error)[:-1]
        except redis.WatchError:
            # redis-py also says so if the connection broke. This write aborts a try that is still on its way.
            client = OnceRedis(connection_pool=self.connection_pool)
            if client.set(receipt, "void", nx=True, get=True, ex=RECEIPT_SECONDS) != b"applied":
                raise
            return []


class InsistentPipeline(OncePipeline):
    """RQ's worker drops its job if a write gets `OOM`. A transaction that does has changed nothing."""

    def execute(self, raise_on_error: bool = True) -> Any:
        if self.watching:
            return self.execute_watched(raise_on_error)
        if not self.transaction:
            return super().execute(raise_on_error)
        return insist(self.execute_anew, self.command_stack, self.scripts, raise_on_error)

    def execute_anew(self, commands: list[Any], scripts: set[Any], raise_on_error: bool) -> Any:
        self.command_stack, self.scripts = list(commands), scripts
        return super().execute(raise_on_error)

    def execute_watched(self, raise_on_error: bool) -> Any:
        """The watch ends with the first try, so RQ itself must make the next."""
        try:
            with overdraft():
                return super().execute(raise_on_error)
        except redis.ResponseError as error:
            if not is_full(error):
                raise
            time.sleep(1)
            raise redis.WatchError(str(error)) from error

    def immediate_execute_command(self, *words: Any, **options: Any) -> Any:
        return insist(super().immediate_execute_command, *words, **options)


class OnceRedis(redis.Redis):  # type: ignore[misc]
    def execute_command(self, *words: Any, **options: Any) -> Any:
        return insist(super().execute_command, *words, **options)

    def register_script(self, source: Any) -> Any:
        encode = self.get_encoder().encode
        source = encode(source)
        return super().register_script(source if source.startswith(b"#!") else encode(ALLOW_OOM) + source)

    def pipeline(self, transaction: bool = True, shard_hint: Any = None) -> Any:
        return InsistentPipeline(self.connection_pool, self.response_callbacks, transaction, shard_hint)


class MovingQueue:
    """Takes a job from several queues as RQ does from one: into a list, where it is found if its worker dies."""

    @classmethod
    def lpop(cls, queue_keys: list[str], timeout: int | None, connection: Any) -> Any:
        end, move = time.monotonic() + (timeout or 0), ("EVAL", ALLOW_OOM + MOVE_FIRST, len(queue_keys), *queue_keys)
        while True:
            if connection.exists(*queue_keys) and (taken := connection.execute_command("WB.ONCE", uuid4().hex, *move)):
                return taken
            if timeout is None:
                return None
            if time.monotonic() > end:
                raise rq.exceptions.DequeueTimeout(timeout, queue_keys)
            time.sleep(POLL_SECONDS)


class SafeWorker(rq.Worker):  # type: ignore[misc]
    """Stops only between jobs. RQ's own counts as idle for three writes after its pop, and then exits at once."""

    def __init__(self, *args: Any, connection: Any, **options: Any) -> None:
        # A user without `scripts = true` gets `NOPERM` here. Later that would fail jobs that have run.
        connection.eval(ALLOW_OOM + "return 1", 0)
        super().__init__(*args, connection=OnceRedis(connection_pool=connection.connection_pool), **options)
        self.queue_class: type = type("Queue", (MovingQueue, self.queue_class), {})

    def prepare_job_execution(self, job: Any, remove_from_intermediate_queue: bool = False) -> None:
        super().prepare_job_execution(job, remove_from_intermediate_queue=True)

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
