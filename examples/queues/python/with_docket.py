"""Docket. Work with `python with_docket.py work`, and produce by running this file."""
# mypy: disable-error-code="import-not-found, no-untyped-call, untyped-decorator"

import asyncio
import sys
from datetime import UTC, datetime, timedelta

import job
from docket import Docket, Retry, Worker

RETRY = Retry(attempts=2, delay=timedelta(seconds=1))


async def perform(name: str, retry: Retry = RETRY) -> None:
    job.perform(name)


def due(name: str) -> datetime:
    delay: int = job.delay_of(name) or 0
    return datetime.now(UTC) + timedelta(seconds=delay)


async def main() -> None:
    async with Docket(name="jobs", url=job.URL) as docket:
        docket.register(perform)
        if sys.argv[1:] == ["work"]:
            # By default a worker waits 250 ms at a time. A far one is then in line too briefly to get its share.
            async with Worker(docket, minimum_check_interval=timedelta(seconds=2)) as worker:
                await worker.run_forever()
        else:
            await job.produce_async(lambda name: docket.add(perform, when=due(name))(name))


if __name__ == "__main__":
    asyncio.run(main())
