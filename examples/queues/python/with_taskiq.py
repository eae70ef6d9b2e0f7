"""Taskiq. Work with `taskiq worker with_taskiq:broker`, and produce by running this file."""
# mypy: disable-error-code="import-not-found, no-untyped-call, untyped-decorator"

import asyncio

import job
from taskiq import SimpleRetryMiddleware
from taskiq_redis import RedisStreamBroker

broker = RedisStreamBroker(job.PATIENT_URL).with_middlewares(SimpleRetryMiddleware())


@broker.task(task_name="perform", retry_on_error=True)
async def perform(name: str) -> None:
    job.perform(name)


async def produce() -> None:
    await broker.startup()
    await job.produce_async(perform.kiq)


if __name__ == "__main__":
    asyncio.run(produce())
