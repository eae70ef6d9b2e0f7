"""RQ. Work with `rq worker --with-scheduler --url $REDIS_URL`, and produce by running this file."""

from datetime import timedelta

from redis import Redis
from rq import Queue, Retry

import job

queue = Queue(connection=Redis.from_url(job.URL))


def enqueue(name):
    retry = Retry(max=1, interval=1)
    if delay := job.delay_of(name):
        queue.enqueue_in(timedelta(seconds=delay), job.perform, name, retry=retry)
    else:
        queue.enqueue(job.perform, name, retry=retry)


if __name__ == "__main__":
    job.produce(enqueue)
