"""Restarts the nodes under libraries that are moving delayed jobs to their queues, and accounts for every job.

The workers and producers live through it all. After clean restarts every job must have run. After
kills, every job must have run or be in the ledger.
"""

import itertools
import subprocess
import time
from contextlib import ExitStack

from faults import in_ledger
from fleet import Failure

RESTARTS = 6
# Before each restart, every producer gets this many jobs, which fall due together.
BURST = 20
# From the burst to the restart. The jobs are due after 2 s.
WAITS = [3.0, 3.6, 4.2]
# Jobs count as missing once none has run or been listed for this long.
SETTLE_SECONDS = 20


def settle(fleet):
    """Returns the acknowledged jobs that have not run, and those of them that are not in the ledger."""
    missing, since = None, time.monotonic()
    while time.monotonic() < since + SETTLE_SECONDS:
        fleet.check_alive()
        waiting = fleet.events("queued").keys() - fleet.events("ran").keys()
        if missing != (waiting, waiting - in_ledger(fleet)):
            missing, since = (waiting, waiting - in_ledger(fleet)), time.monotonic()
        time.sleep(1)
    return missing


def drill(fleets, waybill, cluster):
    def fault(*words):
        subprocess.run([waybill, "local", "fault", "--dir", cluster, *words], check=True, stdout=subprocess.DEVNULL)

    turns = zip(itertools.cycle(fleets[0].addresses), itertools.cycle(WAITS))
    failures = []
    with ExitStack() as stack:
        for fleet in fleets:
            stack.enter_context(fleet)
            fleet.start_everywhere("produce")
            fleet.start_everywhere("work")
            fleet.submit("delayed")
        for fleet in fleets:
            fleet.wait_for_workers()
        time.sleep(SETTLE_SECONDS)  # Sidekiq's schedulers start up to 15 s late.

        for verb in ["stop", "kill"]:
            longest = 0
            for region, wait in itertools.islice(turns, RESTARTS):
                for fleet, _ in itertools.product(fleets, range(BURST)):
                    fleet.submit("delayed")
                time.sleep(wait)
                began = time.monotonic()
                fault(verb, region)
                longest = max(longest, time.monotonic() - began)
                time.sleep(1)
                fault("start", region)
                time.sleep(5)
            print(f"{RESTARTS} times {verb} and start; the longest {verb} took {longest:.1f} s", flush=True)
            for fleet in fleets:
                waiting, missing = settle(fleet)
                ran, listed = fleet.events("ran"), in_ledger(fleet)
                print(
                    f"{fleet.name:9} so far {len(fleet.events('queued'))} acknowledged, "
                    f"{sum(len(runs) > 1 for runs in ran.values())} ran twice, "
                    f"{len(waiting - missing)} only in the ledger, {len(listed & ran.keys())} ran and are in the ledger, "
                    f"{len(missing)} missing",
                    flush=True,
                )
                if lost := waiting if verb == "stop" else missing:
                    failures.append(f"{fleet.name}, after {verb}: {sorted(lost)}")
        if failures:
            raise Failure(f"acknowledged jobs were lost: {failures}")
