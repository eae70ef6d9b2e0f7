"""Runs job-queue libraries against a local cluster. scripts/queues installs them and calls this."""

import argparse
import json
import sys
import tempfile
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import faults
import outages
import restarts
import setups
from fleet import KINDS, LIBRARIES, Failure, Fleet

# The examples delay a job by 2 s, and some libraries round that down to whole seconds.
LEAST_DELAY = 1
# How long workers go on after the last job, in which one might run it again.
LINGER = 2
# Enough jobs to keep four workers busy for about 20 s, with the default round trips.
BACKLOGS = {"sidekiq": 6000, "bullmq": 6000, "dramatiq": 3000, "huey": 2000, "asynq": 600, "rq": 48}
BACKLOGS |= {"faststream": 500, "taskiq": 12000, "docket": 1500, "spring": 300}


def check_each_ran_once(fleet):
    time.sleep(LINGER)
    fleet.check_alive()
    ran, failed = fleet.events("ran"), fleet.events("failed")
    for name, submitted in fleet.submitted.items():
        attempts = (len(failed.get(name, [])), len(ran[name]))
        if attempts != (name.startswith("retried"), 1):
            raise Failure(f"{name} failed and ran {attempts} times")
        if name.startswith("delayed") and ran[name][0].time < submitted + LEAST_DELAY:
            raise Failure(f"{name} ran early")


def once(fleet):
    """Jobs of every kind from every region, and then more until every region has run some."""
    fleet.start_everywhere("work")
    fleet.start_everywhere("produce")
    for kind in KINDS * 3:
        fleet.submit(kind)
    fleet.wait_for_producers()

    def submit_more():
        fleet.submit("plain")
        time.sleep(1)

    fleet.wait("all regions work", lambda: fleet.regions_at_work() == fleet.addresses.keys(), submit_more)
    fleet.wait_for_producers()
    fleet.wait_for_workers()
    check_each_ran_once(fleet)
    regions = Counter(runs[0].region for runs in fleet.events("ran").values())
    return f"{len(fleet.submitted)} jobs each ran once: {dict(sorted(regions.items()))}"


def speed(fleet):
    """The rate at which the workers take a backlog of plain jobs, without its first and last tenth."""
    fleet.start_everywhere("produce")
    while len(fleet.submitted) < BACKLOGS.get(fleet.name, 300):
        fleet.submit("plain")
    fleet.wait_for_producers()
    fleet.start_everywhere("work")
    fleet.wait_for_workers()
    check_each_ran_once(fleet)
    times = sorted(runs[0].time for runs in fleet.events("ran").values())
    middle = times[len(times) // 10 : -len(times) // 10]
    return f"{(len(middle) - 1) / (middle[-1] - middle[0]):.1f} jobs a second; all {len(times)} ran once"


def features(fleet):
    if not LIBRARIES[fleet.name].features:
        return "has no such trial"
    run = fleet.try_features("us-east", "ap")
    if run.returncode:
        raise Failure(f"not every feature works\n{run.stdout}")
    return ", ".join(line.removeprefix("ok ") for line in run.stdout.splitlines())


def run_apart(trial, fleet):
    with fleet:
        try:
            return trial(fleet)
        except Failure as failure:
            raise Failure(f"{fleet.name}: {failure}") from None


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--waybill", required=True, help="the program")
    parser.add_argument("--cluster", type=Path, required=True, help="the folder of `waybill local up`")
    parser.add_argument("--tools", type=Path, required=True, help="where the libraries are installed")
    parser.add_argument("trial", choices=["once", "features", "speed", "faults", "outages", "restarts", "setups"])
    parser.add_argument("libraries", nargs="+", choices=LIBRARIES)
    options = parser.parse_args()
    # The last node of each region, so that most databases are on another node than their clients'.
    addresses = {node["region"]: node["addr"] for node in json.loads((options.cluster / "nodes.json").read_text())}

    with tempfile.TemporaryDirectory() as folder:
        fleets = [Fleet(name, addresses, options.tools, Path(folder)) for name in options.libraries]
        if drilled := {"faults": faults, "outages": outages, "restarts": restarts, "setups": setups}.get(options.trial):
            return drilled.drill(fleets, options.waybill, options.cluster)
        trial = {"once": once, "features": features, "speed": speed}[options.trial]
        with ThreadPoolExecutor(len(fleets) if trial is once else 1) as pool:
            for fleet, result in zip(fleets, pool.map(lambda fleet: run_apart(trial, fleet), fleets)):
                print(f"{fleet.name:9} {result}", flush=True)


if __name__ == "__main__":
    try:
        main()
    except Failure as failure:
        sys.exit(f"FAILED: {failure}")
