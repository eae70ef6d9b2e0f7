"""Celery. Work with `celery --app with_celery worker`, and produce by running this file."""

from celery import Celery

import job

app = Celery("example", broker=job.URL, backend=job.URL)


@app.task(name="perform", autoretry_for=[job.FirstAttempt], default_retry_delay=1)
def perform(name):
    return job.perform(name)


if __name__ == "__main__":
    job.produce(lambda name: perform.apply_async([name], countdown=job.delay_of(name)))
