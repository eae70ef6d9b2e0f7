"""Runs both recipes of docs/job-queue.md with each stock client, while workers and nodes fail.

scripts/examples calls it with a running local cluster of three shards:
    examples-under-faults.py WAYBILL CLUSTER_FOLDER <plain | cluster> CLIENT=COMMAND...

With leases, each example checks for itself that every job was booked once. With plain pops, its
workers print their jobs, and this script checks that each job was printed once, is still in the list,
or is in the unclaimed ledger. Cluster clients must also find their way back to the direct route.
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
# Cluster clients use every node of their region, so each of the first three hits every shard.
CLUSTER_FAULTS = [
    ("pause", ["us-east-0", "us-west-1", "eu-2"], 7, "resume"),
    ("kill", ["us-west-0", "eu-1", "us-east-2"], 7, "start"),
    ("stop", ["eu-0", "us-east-1", "ap-2"], 1, "start"),
    ("cut", ["us-east"], 4, "heal"),
    ("kill", ["eu"], 2, "start"),  # Its clients have no node left.
    ("kill", ["eu-0", "ap-0", "us-west-1", "ap-1", "us-east-2", "ap-2"], 4, "start"),  # No majority.
    # Workers wait at the stand-ins for longer than it takes them all to learn of those.
    ("kill", ["us-east-0", "us-west-1", "eu-2"], 7, "start"),
]
SECONDS_BETWEEN_FAULTS = 3
# An idle worker sends a command every second.
DIRECT_SECONDS = 3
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
        retry(database, *once("RPUSH", self.list, *self.jobs))
        self.printed = Path(cleanup.enter_context(tempfile.TemporaryDirectory())) / "printed"
        self.leasing = command.split() + addresses
        self.workers = addresses * PLAIN_WORKERS_PER_REGION
        with self.printed.open("w") as printed:
            self.processes = [
                self.start(self.leasing, None, cleanup),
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
        retry(self.database, *once("LPUSH", self.list, *["stop"] * len(self.workers) * 4))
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


def await_direct_route(nodes, examples):
    """Waits until every example works, and no node has to forward any command."""
    clients = [connect(node["addr"]) for node in nodes]

    def indirect_commands():
        stats = [retry(client, "INFO", "stats") for client in clients]
        return sum(it["forwarded_cluster_commands"] for it in stats)

    def is_direct():
        before = indirect_commands()
        printed = [example.printed.stat().st_size for example in examples]
        time.sleep(DIRECT_SECONDS)
        all_work = all(it.printed.stat().st_size > size for it, size in zip(examples, printed))
        return all_work and indirect_commands() == before

    assert wait_for(is_direct, PATIENCE), "some client has not returned to the direct route"
    count = indirect_commands()
    assert count > 0, "no client ever left the direct route"
    print(f"{count} commands were forwarded, and then none for {DIRECT_SECONDS} s")


def cluster_addresses(nodes):
    """The argument by which the examples know each region."""
    regions = {}
    for node in nodes:
        regions.setdefault(node["region"], []).append(node["cluster_addr"])
    return ["cluster:" + ",".join(addresses) for addresses in regions.values()]


def main(waybill, folder, route, *arguments):
    def inject(action, targets):
        fault = [waybill, "local", "fault", "--dir", folder, action]
        for command in [fault] if action == "heal" else [fault + [it] for it in targets]:
            subprocess.run(command, check=True)

    nodes = json.loads((Path(folder) / "nodes.json").read_text())
    addresses = [node["addr"] for node in nodes if node["name"].endswith("-2")]
    database = connect(addresses[-1])
    faults = {"plain": FAULTS, "cluster": CLUSTER_FAULTS}[route]
    if route == "cluster":
        addresses = cluster_addresses(nodes)
    retry(database, *once("SET", "repeat", "yes"))
    with ExitStack() as cleanup:
        examples = [Example(it, addresses, database, cleanup) for it in arguments]
        for example in examples:
            assert wait_for(example.has_begun, PATIENCE), f"{example.name} did not begin"
        for action, targets, seconds, undo in faults:
            # These share the examples' queues, and die with the jobs that they hold.
            victims = [it.start(it.leasing, None, cleanup) for it in examples]
            time.sleep(SECONDS_BETWEEN_FAULTS)
            for victim in victims:
                victim.kill()
            print(f"{action} {' and '.join(targets)} for {seconds} s", flush=True)
            inject(action, targets)
            time.sleep(seconds)
            inject(undo, targets)
        time.sleep(SECONDS_BETWEEN_FAULTS)
        if route == "cluster":
            await_direct_route(nodes, examples)
        for example in examples:
            example.assert_running()
        retry(database, *once("DEL", "repeat"))
        for example in examples:
            example.stop()
        for example in examples:
            example.account()


if __name__ == "__main__":
    main(*sys.argv[1:])
