"""A transport and a task class under which a Celery worker neither loses nor repeats a task when a node fails."""

from functools import cached_property, partial
from typing import Any
from uuid import uuid4

import celery  # type: ignore[import-not-found]
import kombu.transport.redis as stock  # type: ignore[import-not-found]
import redis  # type: ignore[import-not-found]
from patient import persist

# A second copy of a task comes back within `visibility_timeout`, or when an operator requeues it.
CLAIM_SECONDS = 24 * 3600


class QoS(stock.QoS):  # type: ignore[misc]
    """Repeats the writes to the record of unacknowledged tasks. Celery's own drops a task that it fails to record."""

    def append(self, *args: Any, **options: Any) -> None:
        persist(partial(super().append, *args, **options))

    def ack(self, *args: Any, **options: Any) -> None:
        persist(partial(super().ack, *args, **options))

    def restore_by_tag(self, *args: Any, **options: Any) -> None:
        persist(partial(super().restore_by_tag, *args, **options))


class Channel(stock.Channel):  # type: ignore[misc]
    QoS = QoS


class Transport(stock.Transport):  # type: ignore[misc]
    Channel = Channel


class OnceTask(celery.Task):  # type: ignore[misc]
    """Claims a message before it runs. A worker that reconnects puts back tasks that it may have begun."""

    @cached_property
    def claims(self) -> Any:
        return redis.Redis.from_url(self.app.conf.broker_url, socket_timeout=self.app.conf.redis_socket_timeout)

    def before_start(self, *_: Any) -> None:
        # A task with `acks_late` is meant to run again after its worker has died.
        if self.acks_late or self.request.is_eager:
            return
        key, mine = f"claim:{self.request.properties['delivery_tag']}", uuid4().hex.encode()
        if persist(lambda: self.claims.set(key, mine, nx=True, get=True, ex=CLAIM_SECONDS)) not in (None, mine):
            raise celery.exceptions.Ignore
