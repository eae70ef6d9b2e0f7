"""Keeps libraries at work through cuts and clean restarts. Every acknowledged job must run.

In the cuts no worker may exit, and no job may run twice. A restart closes connections, as that of Redis does, and some
libraries then repeat a job. A worker that exits for it is started again, as by a supervisor.
"""

import subprocess
import time
from contextlib import ExitStack
from pathlib import Path

from faults import MIX
from fleet import Failure, Fleet

# The region, and for how many seconds. Each is longer than the clients' stock timeouts, and shorter than their leases.
CUTS = [("ap", 7), ("us-east", 15)]
# Lettuce's stock timeout is a minute. Only the libraries on streams have leases that outlast this.
LONG_CUT, ON_STREAMS = ("eu", 70), {"faststream", "taskiq", "docket", "spring"}
# These get SIGTERM, and are started again once they have stopped.
STOPPED = ["eu", "us-west"]
CALM_SECONDS = 8
ROUND_SECONDS = 0.25
# A slow library gets jobs only in every so many rounds, so that its workers keep up.
ROUNDS_BETWEEN_JOBS = {"rq": 24, "arq": 6, "celery": 4, "asynq": 2, "dramatiq": 2, "faststream": 2, "spring": 2}
# Jobs count as missing once none has run for this long. The claim of an arq worker that has exited lasts 310 s.
SETTLE_SECONDS = 330


class Load:
    def __init__(self, fleets: list[Fleet]) -> None:
        self._fleets, self._rounds = fleets, 0

    def step(self) -> None:
        for fleet in self._fleets:
            fleet.check_alive()
            turn, rest = divmod(self._rounds, ROUNDS_BETWEEN_JOBS.get(fleet.name, 1))
            if rest == 0:
                fleet.submit(MIX[turn % len(MIX)])
        self._rounds += 1
        time.sleep(ROUND_SECONDS)

    def run_for(self, seconds: float) -> None:
        end = time.monotonic() + seconds
        while time.monotonic() < end:
            self.step()


def repeated(fleet: Fleet) -> list[str]:
    return [name for name, runs in fleet.events("ran").items() if len(runs) > 1]


def settle(fleet: Fleet) -> set[str]:
    """Returns the acknowledged jobs that have not run."""
    while True:
        fleet.check_alive()
        answered = fleet.events("queued").keys() | fleet.events("error").keys()
        missing = fleet.events("queued").keys() - fleet.events("ran").keys()
        is_done = answered >= fleet.submitted.keys() and not missing
        if is_done or not fleet.attempts(since=time.time() - SETTLE_SECONDS):
            return missing
        time.sleep(1)


def drill(fleets: list[Fleet], waybill: str, cluster: Path) -> None:
    load = Load(fleets)

    def run(*words: str) -> None:
        """Runs a subcommand, while jobs keep coming."""
        print("waybill", *words, flush=True)
        with subprocess.Popen([waybill, *words], stdout=subprocess.DEVNULL) as process:
            while process.poll() is None:
                load.step()
        if process.returncode:
            raise Failure(f"`waybill {' '.join(words)}` has failed")

    def fault(*words: str) -> None:
        run("local", "fault", "--dir", str(cluster), *words)

    with ExitStack() as stack:
        for fleet in fleets:
            stack.enter_context(fleet)
            fleet.start_everywhere("produce")
            fleet.start_everywhere("work")
            fleet.submit("delayed")
        for fleet in fleets:
            fleet.wait_for_workers()

        for region, seconds in [*CUTS, LONG_CUT] if all(it.name in ON_STREAMS for it in fleets) else CUTS:
            load.run_for(CALM_SECONDS)
            fault("cut", region)
            load.run_for(seconds)
            fault("heal")
        load.run_for(CALM_SECONDS)
        for fleet in fleets:
            if repeated(fleet):
                raise Failure(f"{fleet.name}: these jobs ran twice in the cuts: {repeated(fleet)}")
            fleet.is_supervised = True

        run("restart", "--dir", str(cluster))
        for region in STOPPED:
            load.run_for(CALM_SECONDS)
            fault("stop", region)
            fault("start", region)
        load.run_for(CALM_SECONDS)

        missing = {fleet.name: settle(fleet) for fleet in fleets}
        for fleet in fleets:
            print(
                f"{fleet.name:9} {len(fleet.events('queued'))} acknowledged of {len(fleet.submitted)}, "
                f"{len(missing[fleet.name])} did not run, {len(repeated(fleet))} ran twice, "
                f"{fleet.exits} exits of workers"
            )
        if any(missing.values()):
            raise Failure(f"acknowledged jobs did not run: {missing}")
