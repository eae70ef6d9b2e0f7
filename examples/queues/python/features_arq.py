"""Tries arq's other features, with the worker in another region than the client."""

import asyncio

from arq import create_pool, cron
from arq.connections import RedisSettings
from arq.jobs import JobStatus

from features import URL, feature, try_all, until


async def add(context, a, b):
    return a + b


async def sleep(context):
    await asyncio.sleep(1000)


async def tick(context):
    await context["redis"].incr("ticks")


class Worker:
    functions = [add, sleep]
    cron_jobs = [cron(tick, second=set(range(0, 60, 5)))]
    allow_abort_jobs = True
    health_check_interval = 5
    redis_settings = RedisSettings.from_dsn(URL)


@feature
def results():
    job = run(pool.enqueue_job("add", 1, 2))
    assert run(job.result()) == 3
    assert job.job_id in [result.job_id for result in run(pool.all_job_results())]


@feature
def unique_jobs():
    first, second = (run(pool.enqueue_job("add", 1, 2, _job_id="same", _defer_by=3600)) for _ in range(2))
    assert run(first.status()) == JobStatus.deferred and second is None


@feature
def aborting():
    job = run(pool.enqueue_job("sleep"))
    until(lambda: run(job.status()) == JobStatus.in_progress)
    assert run(job.abort())


@feature
def cron_jobs():
    until(lambda: int(run(pool.get("ticks")) or 0) >= 2)


@feature
def health_checks():
    until(lambda: run(pool.get("arq:queue:health-check")))


if __name__ == "__main__":
    run = asyncio.new_event_loop().run_until_complete
    pool = run(create_pool(Worker.redis_settings))
    try_all("arq features_arq.Worker")
