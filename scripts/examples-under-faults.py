"""Runs both recipes of docs/job-queue.md with each stock client, while nodes are paused and killed.

scripts/examples calls it with a running local cluster of three shards:
    examples-under-faults.py WAYBILL CLUSTER_FOLDER CLIENT=COMMAND...

With BLMOVE and WB.ONCE, each example checks for itself that every job ran once. With plain pops, its
workers print their jobs, and this script checks that each job was printed once, is still in the list,
or is in the unclaimed ledger.
"""

import json
import subprocess
import sys
import tempfile
import time
from collections import Counter
from contextlib import ExitStack
from pathlib import Path

EXAMPLES = Path(__file__).resolve().parent.parent / "examples"
sys.path.insert(0, str(EXAMPLES / "python"))
from jobs import connect, once, retry  # noqa: E402

# More than the workers can finish, so that every pop finds a job.
PLAIN_JOBS = 10_000
PLAIN_WORKERS_PER_REGION = 4

# What is done, to which nodes, for how many seconds, and what undoes it. The clients connect to the
# nodes of shard 2, and their timeout is 5 s. The producers are in us-east.
FAULTS = [
    ("pause", ["eu-2"], 7, "resume"),
    ("kill", ["us-west-2"], 7, "start"),
    ("pause", ["us-east-2"], 7, "resume"),
    ("kill", ["eu-0", "ap-0"], 4, "start"),  # Shard 0 has no majority.
    ("kill", ["us-east-2"], 1, "start"),
]
SECONDS_BETWEEN_FAULTS = 3
# Only turns a hang into a failure.
PATIENCE = 120


class Example:
    """One client's two recipes, each a running process."""

    def __init__(self, argument, addresses, database, cleanup):
        self.name, command = argument.split("=", 1)
        self.database = database
        self.tag = f"{{jobs-{self.name}}}"
        self.list = f"{self.tag}:plain"
        self.jobs = {f"job:{number}" for number in range(PLAIN_JOBS)}
        once(database, "RPUSH", self.list, *self.jobs)
        self.printed = Path(cleanup.enter_context(tempfile.TemporaryDirectory())) / "printed"
        self.workers = addresses * PLAIN_WORKERS_PER_REGION
        with self.printed.open("w") as printed:
            self.processes = [
                self.start(command.split() + addresses, None, cleanup),
                self.start(command.split() + ["--plain"] + self.workers, printed, cleanup),
            ]

    def start(self, command, output, cleanup):
        process = subprocess.Popen(command, cwd=EXAMPLES / self.name, stdout=output)
        cleanup.callback(process.kill)
        return process

    def assert_running(self):
        assert all(it.poll() is None for it in self.processes), f"{self.name} has stopped"

    def has_begun(self):
        self.assert_running()
        has_queued = retry(self.database, "LLEN", f"{self.tag}:ready") > 0
        return has_queued and self.printed.stat().st_size > 0

    def stop(self):
        # A "stop" can be lost like any other job, so there are spare ones.
        once(self.database, "LPUSH", self.list, *["stop"] * len(self.workers) * 4)
        for process in self.processes:
            assert process.wait(PATIENCE) == 0, f"{self.name} failed"

    def ledger(self):
        entries = retry(self.database, "WB.UNCLAIMED", self.list, PLAIN_JOBS)
        return [(item, mark) for _, item, _, _, mark in entries if item != "stop"]

    def account(self):
        printed = self.printed.read_text().split()
        listed = [it for it in retry(self.database, "LRANGE", self.list, 0, -1) if it != "stop"]

        def missing():
            return self.jobs.difference(printed, listed, dict(self.ledger()))

        # A killed node's pops reach the ledger after some seconds.
        assert wait_for(lambda: not missing(), 20), f"{self.name} lost {sorted(missing())}"
        ledger = self.ledger()
        undelivered = [item for item, mark in ledger if mark == "undelivered"]
        for places in [printed + listed + undelivered, listed + [item for item, _ in ledger]]:
            twice = [job for job, count in Counter(places).items() if count > 1]
            assert not twice, f"{self.name} has these twice: {twice}"
        assert self.jobs.issuperset(printed), f"{self.name} got jobs that were never pushed"
        unseen = len(dict(ledger).keys() - printed)
        print(
            f"{self.name}, plain pops: {len(printed)} done + {unseen} only in the ledger"
            f" + {len(listed)} still queued = {PLAIN_JOBS}."
            f" {len(ledger) - unseen} that were done are in doubt too."
        )


def wait_for(condition, seconds):
    deadline = time.monotonic() + seconds
    while not condition():
        if time.monotonic() > deadline:
            return False
        time.sleep(0.02)
    return True


def main(waybill, folder, *arguments):
    def inject(action, targets):
        for target in targets:
            subprocess.run([waybill, "local", "fault", "--dir", folder, action, target], check=True)

    nodes = json.loads((Path(folder) / "nodes.json").read_text())
    addresses = [node["addr"] for node in nodes if node["name"].endswith("-2")]
    database = connect(addresses[-1])
    once(database, "SET", "repeat", "yes")
    with ExitStack() as cleanup:
        examples = [Example(it, addresses, database, cleanup) for it in arguments]
        for example in examples:
            assert wait_for(example.has_begun, PATIENCE), f"{example.name} did not begin"
        for action, targets, seconds, undo in FAULTS:
            time.sleep(SECONDS_BETWEEN_FAULTS)
            print(f"{action} {' and '.join(targets)} for {seconds} s", flush=True)
            inject(action, targets)
            time.sleep(seconds)
            inject(undo, targets)
        time.sleep(SECONDS_BETWEEN_FAULTS)
        for example in examples:
            example.assert_running()
        once(database, "DEL", "repeat")
        for example in examples:
            example.stop()
        for example in examples:
            example.account()


if __name__ == "__main__":
    main(*sys.argv[1:])
