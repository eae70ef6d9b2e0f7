"""Tries RQ's other features, with the worker in another region than the client."""

import operator
import time

from redis import Redis
from rq import Queue, Repeat, Worker
from rq.command import send_stop_job_command
from rq.group import Group
from rq.results import Result

from features import PATIENCE, URL, WORKER_URL, feature, try_all, until

# Waiting for a result blocks for longer than the 5 s after which redis-py would give up.
redis = Redis.from_url(URL, socket_timeout=PATIENCE)
queue = Queue(connection=redis)


def reaches(job, status):
    until(lambda: job.get_status() == status)


@feature
def results():
    result = queue.enqueue(operator.add, 1, 2).latest_result(timeout=100)
    assert (result.type, result.return_value) == (Result.Type.SUCCESSFUL, 3)


@feature
def dependencies():
    first = queue.enqueue(operator.add, 1, 2)
    reaches(queue.enqueue(operator.add, 3, 4, depends_on=first), "finished")


@feature
def failures_and_requeueing():
    job = queue.enqueue(operator.truediv, 1, 0)
    until(lambda: job in queue.failed_job_registry)
    queue.failed_job_registry.requeue(job)
    until(lambda: len(job.results()) == 2)
    assert "ZeroDivisionError" in job.latest_result().exc_string


@feature
def repeated_jobs():
    job = queue.enqueue(operator.add, 1, 2, repeat=Repeat(times=1, interval=1))
    until(lambda: len(job.results()) == 2)


@feature
def groups():
    group = Group.create(connection=redis)
    for job in group.enqueue_many(queue, [Queue.prepare_data(abs, [n]) for n in range(2)]):
        reaches(job, "finished")
    assert len(group.get_jobs()) == 2


@feature
def stopping_and_cancelling():
    running, waiting = queue.enqueue(time.sleep, 100), queue.enqueue(abs, 1)
    reaches(running, "started")
    waiting.cancel()
    send_stop_job_command(redis, running.id)
    reaches(running, "stopped")
    assert waiting in queue.canceled_job_registry


@feature
def worker_statistics():
    [worker] = Worker.all(connection=redis)
    assert worker.successful_job_count > 0 and queue.finished_job_registry.count > 0


@feature
def emptying_5000_jobs():
    unserved = Queue("unserved", connection=redis)
    for _ in range(5):
        unserved.enqueue_many([Queue.prepare_data(abs, [n]) for n in range(1000)])
    assert unserved.empty() == 5000


@feature
def queueing_3000_jobs_in_one_call():
    unserved = Queue("bulk", connection=redis)
    unserved.enqueue_many([Queue.prepare_data(abs, [n]) for n in range(3000)])
    assert len(unserved) == 3000


if __name__ == "__main__":
    try_all(f"rq worker --with-scheduler --url {WORKER_URL} urgent default")
