"""Huey. Work with `huey_consumer with_huey.huey`, and produce by running this file."""

from contextlib import nullcontext

import job
from safe_huey import SafeHuey

huey = SafeHuey("example", url=job.PATIENT_URL, results=job.STORES_RESULTS)


@huey.task(retries=1, retry_delay=1)
def perform(name):
    with huey.lock_task(name) if job.WRITES_FIRST else nullcontext():
        return job.perform(name)


def enqueue(name):
    if delay := job.delay_of(name):
        perform.schedule((name,), delay=delay)
    else:
        perform(name)


if __name__ == "__main__":
    # A task is known by its module's name, which must be the one that the workers see.
    import with_huey

    job.produce(with_huey.enqueue)
