"""Tries Huey's other features, with the worker in another region than the client."""

from datetime import datetime

from huey import PriorityRedisHuey
from huey.exceptions import TaskException, TaskLockedException

from features import URL, feature, try_all, until
from safe_huey import SafeHuey

huey = PriorityRedisHuey("features", url=URL)
redis = huey.storage.conn


def task(function):
    """A task is known by its module's name, which must be the one that the worker sees."""
    function.__module__ = "features_huey"
    return huey.task()(function)


@task
def add(a, b):
    return a + b


@task
def note(value):
    redis.rpush("order", value)


@task
def wait_for_leave():
    redis.blpop("leave")


def raises(kind, function):
    try:
        function()
    except kind:
        return True


@feature
def results():
    assert add(1, 2).get(blocking=True) == 3
    assert raises(TaskException, lambda: add(1, "x").get(blocking=True))


@feature
def pipelines():
    assert huey.enqueue(add.s(1, 2).then(add, 3)).get(blocking=True) == [3, 6]


@feature
def priorities():
    wait_for_leave(priority=10)
    for priority in [1, 3, 2]:
        note(priority, priority=priority)
    redis.rpush("leave", 1)
    until(lambda: redis.llen("order") == 3)
    assert redis.lrange("order", 0, -1) == [b"3", b"2", b"1"]


@feature
def scheduling_and_revoking():
    result = add.schedule((1, 2), delay=3600)
    until(lambda: huey.scheduled_count() == 1)
    assert result.reschedule(delay=1).get(blocking=True) == 3
    assert result.is_revoked()


@feature
def locks():
    with huey.lock_task("lock"):
        assert raises(TaskLockedException, huey.lock_task("lock").__enter__)


@feature
def a_schedule_of_5000_that_falls_due_at_once():
    storage = PriorityRedisHuey("unserved", url=URL).storage
    redis.zadd(storage.schedule_key, {f"{n:200}": 1 for n in range(5000)})
    assert len(storage.read_schedule(datetime.now())) == 5000


@feature
def a_schedule_that_is_taken_in_steps():
    safe = SafeHuey("unserved", url=URL)
    safe.create_consumer()
    tasks = [f"{n:200}".encode() for n in range(1000)]
    redis.zadd(safe.storage.schedule_key, {task: n for n, task in enumerate(tasks)} | {"later": 2**40})
    steps = [safe.storage.read_schedule(datetime.now()) for _ in range(4)]
    assert steps == [tasks[:400], tasks[400:800], tasks[800:], []]


if __name__ == "__main__":
    try_all("huey_consumer features_huey.huey")
