"""arq. Work with `arq with_arq.Worker`, and produce by running this file."""

import asyncio

from arq import Retry, create_pool
from arq.connections import RedisSettings

import job


async def perform(context, name):
    try:
        return job.perform(name)
    except job.FirstAttempt:
        raise Retry(defer=1)


class Worker:
    functions = [perform]
    # The nearest workers win every race for a job until they are full, and these jobs take no time.
    max_jobs = 1
    redis_settings = RedisSettings.from_dsn(job.URL)


async def produce():
    pool = await create_pool(Worker.redis_settings)
    await job.produce_async(lambda name: pool.enqueue_job("perform", name, _defer_by=job.delay_of(name)))


if __name__ == "__main__":
    asyncio.run(produce())
