"""RQ. Run this file with `work` to work, and with nothing to produce."""

import sys
from datetime import timedelta

from redis import Redis
from rq import Queue, Retry

import job
from safe_rq import SafeWorker

queue = Queue(connection=Redis.from_url(job.PATIENT_URL))


def enqueue(name):
    retry = Retry(max=1, interval=1)
    if delay := job.delay_of(name):
        queue.enqueue_in(timedelta(seconds=delay), job.perform, name, retry=retry)
    else:
        queue.enqueue(job.perform, name, retry=retry)


if __name__ == "__main__":
    if sys.argv[1:] == ["work"]:
        SafeWorker(["urgent", "default"], connection=job.reconnecting()).work(with_scheduler=True)
    else:
        job.produce(enqueue)
