"""Dramatiq. Work with `dramatiq with_dramatiq`, and produce by running this file."""

from datetime import timedelta

import dramatiq
from dramatiq.brokers.redis import RedisBroker

import job
from safe_dramatiq import OnceRedis

dramatiq.set_broker(RedisBroker(client=OnceRedis.from_url(job.PATIENT_URL)))


@dramatiq.actor(max_retries=1, min_backoff=1000, max_backoff=1000)
def perform(name):
    job.perform(name)


def enqueue(name):
    delay = job.delay_of(name)
    perform.send_with_options(args=(name,), delay=delay and timedelta(seconds=delay))


if __name__ == "__main__":
    job.produce(enqueue)
