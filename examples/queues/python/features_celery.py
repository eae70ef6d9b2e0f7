"""Tries Celery's other features, with the worker in another region than the client."""

import json
import tempfile

from celery import Celery, chain, chord, group
from celery.exceptions import TaskRevokedError
from celery.result import GroupResult
from kombu import Exchange, Queue
from redis import Redis

from features import URL, feature, try_all, until
from safe_celery import OnceTask

app = Celery("features", broker=URL, backend=URL, task_cls=OnceTask)
app.conf.broker_transport = "safe_celery:Transport"
app.conf.beat_schedule = {"tick": {"task": "note", "schedule": 5.0, "args": ["ticks", 1]}}
redis = Redis.from_url(URL)


@app.task(name="add")
def add(a, b):
    return a + b


@app.task(name="total")
def total(numbers):
    return sum(numbers)


@app.task(name="delegate", bind=True)
def delegate(task):
    return task.replace(add.s(2, 3))


@app.task(name="note")
def note(key, value):
    redis.rpush(key, value)


def raises(kind, result):
    try:
        result.get()
    except kind:
        return True


@feature
def results():
    assert add.delay(1, 2).get() == 3
    assert len(add.delay("x" * 2**20, "y").get()) == 2**20 + 1
    assert raises(TypeError, add.delay(1, "x"))


@feature
def chains():
    assert chain(add.s(1, 2), add.s(3), add.s(4))().get() == 10
    assert delegate.delay().get() == 5


@feature
def groups():
    result = group(add.s(n, n) for n in range(10))()
    assert result.get() == list(range(0, 20, 2))
    result.save()
    assert GroupResult.restore(result.id, app=app).completed_count() == 10
    result.forget()


@feature
def chords():
    assert chord(add.s(n, n) for n in range(10))(total.s()).get() == 90


@feature
def inspection():
    inspect = app.control.inspect(timeout=30, limit=1)
    assert list(inspect.ping().values()) == [{"ok": "pong"}]
    assert inspect.stats() and inspect.active() and inspect.active_queues()


@feature
def priorities():
    for priority in [9, 3, 0, 6]:
        note.apply_async(["order", priority], priority=priority, queue="later")
    app.control.add_consumer("later")
    until(lambda: redis.llen("order") == 4)
    assert redis.lrange("order", 0, -1) == [b"0", b"3", b"6", b"9"]


@feature
def an_exchange_with_several_queues():
    queues = [Queue(f"copies-{n}", Exchange("orders", type="topic"), routing_key="order.*") for n in range(3)]
    note.apply_async(["copies", 1], exchange="orders", routing_key="order.new", declare=queues)
    for count, queue in enumerate(queues, 1):
        app.control.add_consumer(queue.name)
        until(lambda count=count: redis.llen("copies") == count)


@feature
def revoking():
    result = add.apply_async([1, 2], countdown=10)
    result.revoke()
    assert raises(TaskRevokedError, result)


@feature
def events():
    with app.connection() as connection:
        receiver = app.events.Receiver(connection, handlers={"*": lambda _: None})
        receiver.capture(limit=2, wakeup=True)


@feature
def periodic_tasks():
    until(lambda: redis.llen("ticks") >= 2)


@feature
def a_task_whose_claim_is_refused():
    result = add.apply_async([1, 2], queue="parked")
    message = redis.rpop("parked")
    redis.rpush(f"claim:celery:{json.loads(message)['properties']['delivery_tag']}", "of the wrong type")
    redis.lpush("celery", message)
    assert result.get() == 3


@feature
def purging():
    for _ in range(3):
        add.apply_async([1, 2], queue="unserved")
    with app.connection() as connection:
        assert connection.default_channel.queue_purge("unserved") == 3


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as folder:
        try_all(
            "celery --app features_celery worker --concurrency 1 --task-events",
            f"celery --app features_celery beat --schedule {folder}/schedule",
        )
