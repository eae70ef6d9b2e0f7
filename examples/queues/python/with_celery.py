"""Celery. Work with `celery --app with_celery worker`, and produce by running this file."""

import os

from celery import Celery

import job
from safe_celery import OnceTask

app = Celery("example", broker=job.URL, backend=job.URL, task_cls=OnceTask)
app.conf.broker_transport = "safe_celery:Transport"
app.conf.redis_socket_timeout = 700
# A worker that reconnects puts its tasks back under a WATCH of this record, so no other may write to it.
app.conf.broker_transport_options = {
    f"{key}_key": f"{key}-{os.environ['REGION']}" for key in ["unacked", "unacked_index", "unacked_mutex"]
}
app.conf.broker_transport_options["socket_timeout"] = 700
app.conf.task_track_started = job.WRITES_FIRST


@app.task(name="perform", autoretry_for=[job.FirstAttempt], default_retry_delay=1)
def perform(name):
    return job.perform(name)


if __name__ == "__main__":
    job.produce(lambda name: perform.apply_async([name], countdown=job.delay_of(name)))
