"""FastStream. Work with `python with_faststream.py work`, and produce by running this file."""
# mypy: disable-error-code="import-not-found, no-untyped-call, untyped-decorator"

import asyncio
import os
import sys
from contextlib import suppress

import job
from faststream import FastStream
from faststream.redis import RedisBroker, StreamSub
from redis import ResponseError

broker = RedisBroker(job.PATIENT_URL)


async def work() -> None:
    @broker.subscriber(stream=StreamSub("jobs", group="workers", consumer=os.environ["REGION"], max_records=10))
    async def perform(name: str) -> None:
        job.perform(name)

    await FastStream(broker).run()


async def produce() -> None:
    redis = await broker.connect()
    # FastStream makes its group at the stream's end, and so would skip jobs that came before its first worker.
    with suppress(ResponseError):
        await redis.xgroup_create("jobs", "workers", id="0", mkstream=True)
    await job.produce_async(lambda name: broker.publish(name, stream="jobs"))


if __name__ == "__main__":
    asyncio.run(work() if sys.argv[1:] == ["work"] else produce())
