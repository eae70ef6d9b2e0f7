"""A transport and a task class under which a Celery worker neither loses nor repeats a task when a node fails."""

import time
from collections.abc import Callable
from contextlib import suppress
from functools import cache, cached_property, partial
from logging import getLogger
from threading import Event
from typing import Any
from uuid import uuid4

import celery  # type: ignore[import-not-found]
import celery.signals  # type: ignore[import-not-found]
import kombu.transport.redis as stock  # type: ignore[import-not-found]
import redis  # type: ignore[import-not-found]
from celery.backends.redis import RedisBackend  # type: ignore[import-not-found]
from patient import ALLOW_OOM, insist, is_full, persist

# A second copy of a task comes back within `visibility_timeout`, or when an operator requeues it.
CLAIM_SECONDS = 24 * 3600
# The pause after a pop that had no room to block. It also holds up the worker's acknowledgements.
REFUSED_POP_SECONDS = 0.25


class QoS(stock.QoS):  # type: ignore[misc]
    """Repeats the writes to the record of unacknowledged tasks. Celery's own drops a task that it fails to record."""

    def append(self, *args: Any, **options: Any) -> None:
        insist(persist, partial(super().append, *args, **options))

    def ack(self, *args: Any, **options: Any) -> None:
        persist(partial(super().ack, *args, **options))

    def restore_visible(self, *args: Any, **options: Any) -> None:
        """This takes a lock, and comes again. Celery's own exits if the shard has no room for that."""
        with suppress(redis.OutOfMemoryError):
            super().restore_visible(*args, **options)

    def restore_by_tag(self, *args: Any, **options: Any) -> None:
        insist(persist, partial(super().restore_by_tag, *args, **options))


is_worker = Event()
celery.signals.worker_init.connect(lambda **_: is_worker.set(), weak=False)


def send(write: Callable[[], None]) -> None:
    """A worker insists, since it binds its queues, and sends retries and the links of chains. Others get `OOM`."""
    if is_worker.is_set() or celery.current_task:
        insist(write)
    else:
        write()


def read_reply(parse_response: Any, connection: Any, command: str, **options: Any) -> Any:
    """Beyond the hard limit a pop that would block gets `OOM`. It has found no task, but Celery's own exits."""
    try:
        return parse_response(connection, command, **options)
    except redis.OutOfMemoryError:
        if command != "BRPOP":
            raise
        time.sleep(REFUSED_POP_SECONDS)
        return None


class Channel(stock.Channel):  # type: ignore[misc]
    QoS = QoS

    def _create_client(self, *args: Any, **options: Any) -> Any:
        client = super()._create_client(*args, **options)
        client.parse_response = partial(read_reply, client.parse_response)
        return client

    @cached_property
    def _refresh_binding(self) -> Any:
        """A worker cannot start without this script."""
        return self._create_client().register_script(ALLOW_OOM + stock.REFRESH_BINDING)

    def _queue_bind(self, *args: Any, **options: Any) -> None:
        send(partial(super()._queue_bind, *args, **options))

    def _put(self, *args: Any, **options: Any) -> None:
        send(partial(super()._put, *args, **options))

    def basic_consume(self, queue: str, no_ack: bool, callback: Any, *args: Any, **options: Any) -> Any:
        def name_claim(message: Any) -> Any:
            # An exchange gives one tag to its copies for all queues. A broadcast is for every worker.
            is_broadcast = queue in self._fanout_queues
            message.properties["claim"] = None if is_broadcast else f"claim:{queue}:{message.delivery_tag}"
            return callback(message)

        return super().basic_consume(queue, no_ack, name_claim, *args, **options)


class Transport(stock.Transport):  # type: ignore[misc]
    Channel = Channel


def store_unless_full(backend: Any, task_id: str, result: Any, state: str, *args: Any, **options: Any) -> Any:
    """With `task_track_started`, Celery's own drops a task whose start it cannot store."""
    try:
        return store_result(backend, task_id, result, state, *args, **options)
    except redis.ResponseError as error:
        if state != celery.states.STARTED or not is_full(error):
            raise
        return result


store_result, RedisBackend.store_result = RedisBackend.store_result, store_unless_full


class OnceTask(celery.Task):  # type: ignore[misc]
    """Claims a message before it runs. A worker that reconnects puts back tasks that it may have begun."""

    def before_start(self, *_: Any) -> None:
        # A task with `acks_late` is meant to run again after its worker has died.
        if self.acks_late or self.request.is_eager or not (key := self.request.properties["claim"]):
            return
        mine = uuid4().hex.encode()
        # The wait for the claim counts against a time limit, so it may take only a part of that.
        limits = [*(self.request.timelimit or ()), self.time_limit, self.soft_time_limit]
        timeout = min((limit / 4 for limit in limits if limit), default=None)

        def claim() -> Any:
            return claims(self.app, timeout).set(key, mine, nx=True, get=True, ex=CLAIM_SECONDS)

        try:
            owner = claim() if timeout else persist(claim)
        except redis.RedisError as error:
            # The message has been acknowledged, and had better run twice than never.
            getLogger(__name__).warning("running %s without a claim: %s", self.request.id, error)
            return
        if owner not in (None, mine):
            raise celery.exceptions.Ignore


@cache
def claims(app: Any, timeout: float | None) -> Any:
    """The transport's own client, which has its TLS and its prefix for keys."""
    options = {"socket_timeout": timeout, "socket_connect_timeout": timeout} if timeout else {}
    return app.connection_for_write(transport_options=options).channel().client
