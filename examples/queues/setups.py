"""Takes seven libraries through the faults that their set-ups are for. Each job must run exactly once."""

import json
import os
import random
import re
import signal
import socket
import subprocess
import time
import tomllib
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from pathlib import Path

from faults import ask
from fleet import HERE, KINDS, PATIENCE, Failure, Fleet

# The faults are in this region, and the producer is in the other.
NEAR, FAR = "eu", "us-east"
SHUTDOWN_ROUNDS, SCHEDULER_ROUNDS = 6, 3
# A write has then left its region, and has no answer yet.
IN_COMMIT_SECONDS = 0.04
# RQ takes about this long over a job, so its signal comes at any step.
RQ_JOB_SECONDS = 2.3
HANG_SECONDS, CALM_SECONDS, FULL_SECONDS = 2, 6, 15
ROUND_SECONDS = 0.2
# How long workers go on after the last job, in which one might run it again.
LINGER = 10
# Overshoots the limit by more than the workers' pops can free.
FILL = "return redis.call('RPUSH', KEYS[1], string.rep('x', 4e6))"
OVERFILL = "#!lua flags=allow-oom\nreturn redis.call('RPUSH', KEYS[1], string.rep('x', ARGV[1]))"
# Sizes and counts. Above the hard limit, only small requests get room.
OVERFILL_BATCHES = [(4_000_000, 1), (3800, 500), (10, 500)]
DUE_JOBS = 12
# Huey's delayed tasks reach the schedule by way of a worker. This stands for it.
SCHEDULE_ALL = """
for _ = 1, redis.call('LLEN', KEYS[1]) do redis.call('ZADD', KEYS[2], 0, redis.call('RPOP', KEYS[1])) end
"""


class Trial:
    def __init__(self, fleet: Fleet, waybill: str, cluster: Path) -> None:
        self.fleet, self.waybill, self.cluster = fleet, waybill, cluster
        nodes = tomllib.loads((cluster / "cluster.toml").read_text())["node"]
        self.nodes = [it for it in nodes if it["region"] == NEAR]

    def feed(self, seconds: float) -> None:
        end = time.monotonic() + seconds
        while time.monotonic() < end:
            self.fleet.check_alive()
            self.fleet.submit(KINDS[len(self.fleet.submitted) % len(KINDS)])
            time.sleep(ROUND_SECONDS)

    def fault(self, verb: str, node: str) -> None:
        with subprocess.Popen([self.waybill, "local", "fault", "--dir", self.cluster, verb, node]) as process:
            while process.poll() is None:
                self.feed(ROUND_SECONDS)
        if process.returncode:
            raise Failure(f"could not {verb} {node}")

    @contextmanager
    def awaiting(self, node: dict[str, str], command: bytes) -> Iterator[None]:
        """Ends once the node has been sent this command."""
        host, port = node["client"].split(":")
        with socket.create_connection((host, int(port)), PATIENCE) as monitor, monitor.makefile("rb") as lines:
            monitor.sendall(b"MONITOR\r\n")
            yield
            next(it for it in lines if command in it)

    @contextmanager
    def killing_in_commit(self, node: dict[str, str], command: bytes) -> Iterator[None]:
        """Kills the node once it has been sent this command."""
        processes = json.loads((self.cluster / "nodes.json").read_text())
        pid = next(it["pid"] for it in processes if it["name"] == node["name"])
        with self.awaiting(node, command):
            yield
        time.sleep(IN_COMMIT_SECONDS)
        os.kill(pid, signal.SIGKILL)
        self.fault("kill", node["name"])

    def wait_until_all_work(self) -> None:
        fleet, since = self.fleet, time.time()

        def top_up() -> None:
            if len(fleet.submitted) < len(fleet.attempts()) + 3 * len(fleet.addresses):
                fleet.submit("plain")
            time.sleep(ROUND_SECONDS)

        workers = {name for role, name in fleet.processes if role == "work"}
        fleet.wait("every worker runs a job", lambda: {it.region for it in fleet.attempts(since)} == workers, top_up)

    def start_workers(self, address: str | None = None) -> None:
        for name in self.fleet.addresses:
            self.fleet.start("work", name, address)
        self.wait_until_all_work()

    @contextmanager
    def balancer(self) -> Iterator[str]:
        """The shipped HAProxy file, before this region's nodes."""
        with socket.create_server(("127.0.0.1", 0)) as listener:
            text = re.sub(r"\n +server .*", "", (HERE / "../../deploy/haproxy.cfg").read_text())
            text = text.replace("bind :6379", f"bind fd@{listener.fileno()}")
            for node in self.nodes:
                text += f"    server {node['name']} {node['client']} port {node['http'].split(':')[1]}\n"
            path = self.fleet.folder / "haproxy.cfg"
            path.write_text(text)
            with subprocess.Popen(["haproxy", "-db", "-q", "-f", path], pass_fds=[listener.fileno()]) as process:
                try:
                    yield f"127.0.0.1:{listener.getsockname()[1]}"
                finally:
                    process.kill()

    def signal_workers(self, number: int) -> None:
        for name in self.fleet.addresses:
            os.killpg(self.fleet.processes["work", name].pid, number)

    def fill(self) -> None:
        """Another key takes all the room."""
        while not ask(self.fleet, "EVAL", FILL, "1", "filler").startswith(b"OOM"):
            self.fleet.check_alive()

    def overfill(self) -> None:
        """Another key takes even the room beyond the hard limit."""
        host, port = self.nodes[0]["client"].split(":")
        with socket.create_connection((host, int(port)), PATIENCE) as client, client.makefile("rb") as replies:
            client.sendall(f"SELECT {self.fleet.database}\r\n".encode())
            replies.readline()
            for size, count in OVERFILL_BATCHES:
                batch = f"EVAL {json.dumps(OVERFILL)} 1 filler {size}\r\n".encode() * count
                last = b""
                while b"OOM" not in last:
                    self.fleet.check_alive()
                    client.sendall(batch)
                    *_, last = (replies.readline() for _ in range(count))

    def fill_shard(self, must_drain: bool = True) -> None:
        """The workers wake to a backlog, and one starts, while another key has all the room. Most must go on."""
        fleet = self.fleet
        fleet.variables["WRITES_FIRST"] = "1"
        self.start_workers()
        self.signal_workers(signal.SIGSTOP)
        for kind in KINDS * 4:
            fleet.submit(kind)
        fleet.wait_for_producers()
        self.fill()
        self.signal_workers(signal.SIGCONT)
        fleet.start("work", "newcomer", fleet.addresses[NEAR])
        if not must_drain:
            time.sleep(FULL_SECONDS)
            ask(fleet, "DEL", "filler")
        self.judge()
        ask(fleet, "DEL", "filler")
        for name in [*fleet.addresses, "newcomer"]:
            fleet.kill("work", name)
        del fleet.variables["WRITES_FIRST"]

    def judge(self, requeued: str | None = None) -> None:
        """Jobs whose pops are in the ledger of the list `requeued` go back, as the library's page says."""
        fleet = self.fleet
        fleet.wait_for_producers()

        def requeue() -> None:
            if requeued and (fields := ask(fleet, "WB.UNCLAIMED", requeued, "1").split()):
                ask(fleet, "WB.REQUEUE", requeued, fields[0].decode())
            time.sleep(ROUND_SECONDS)

        def missing() -> set[str]:
            return set(fleet.submitted.keys() - fleet.events("ran").keys())

        try:
            fleet.wait("every job has run", lambda: not missing(), requeue)
        except Failure as failure:
            raise Failure(f"{fleet.name}: {failure}: {sorted(missing())}") from None
        time.sleep(LINGER)
        if twice := [name for name, runs in fleet.events("ran").items() if len(runs) > 1]:
            raise Failure(f"{fleet.name}: these jobs ran twice: {twice}")
        print(f"{fleet.name:9} {len(fleet.submitted)} jobs each ran once", flush=True)


def rq(trial: Trial) -> None:
    """Busy workers get SIGTERM. Their node is killed amid its moves, and then a worker. The shard fills."""
    fleet = trial.fleet

    def stop_workers() -> None:
        """Killed workers would keep their scheduler's lock."""
        trial.signal_workers(signal.SIGTERM)
        for name in fleet.addresses:
            fleet.processes["work", name].wait(60)

    for _ in range(SHUTDOWN_ROUNDS):
        trial.start_workers()
        workers = [fleet.processes["work", name] for name in fleet.addresses]
        for worker in workers:
            time.sleep(random.uniform(0, RQ_JOB_SECONDS / 2))
            worker.terminate()
        if any(worker.wait(60) for worker in workers):
            raise Failure("a worker has failed")
    trial.start_workers()
    trial.judge()
    stop_workers()
    node = trial.nodes[0]
    trial.start_workers(node["client"])
    for _ in range(SCHEDULER_ROUNDS):
        with trial.killing_in_commit(node, b'"RPUSH" "rq:queue:default"'):
            fleet.submit("delayed")
        trial.fault("start", node["name"])
    for _ in range(SCHEDULER_ROUNDS):
        with trial.killing_in_commit(node, b"'LMOVE'"):
            fleet.submit("plain")
        trial.fault("start", node["name"])
    trial.judge()
    stop_workers()
    kill_rq_after_its_pop(trial)
    stop_workers()
    trial.fill_shard()


def kill_rq_after_its_pop(trial: Trial) -> None:
    fleet, node, taken = trial.fleet, trial.nodes[0], "rq:queue:default:intermediate"
    if left := ask(fleet, "LRANGE", taken, "0", "-1").strip():
        raise Failure(f"these jobs have run, and will be taken for stuck: {left!r}")
    with trial.awaiting(node, b'"HGETALL" "rq:job:'):
        fleet.start("work", NEAR, node["client"])
        fleet.submit("plain")
    worker = fleet.processes.pop(("work", NEAR))
    worker.kill()
    worker.wait()
    # Its scheduler gives up its lock.
    os.killpg(worker.pid, signal.SIGTERM)
    while ask(fleet, "EXISTS", "rq:scheduler-lock:default").strip() != b"0":
        time.sleep(ROUND_SECONDS)
    # RQ retries the job at its second round of maintenance. This stands for the first.
    for job in ask(fleet, "LRANGE", taken, "0", "-1").split():
        ask(fleet, "SET", f"{taken}:first_seen:{job.decode()}", "1")
    trial.start_workers()
    trial.judge()


def dramatiq(trial: Trial) -> None:
    """The shard is full. Then the workers' node stops, or is killed, and starts again."""
    trial.fill_shard()
    node = trial.nodes[0]
    trial.start_workers(node["client"])
    for verb in ["stop", "kill"] * 4:
        trial.feed(CALM_SECONDS)
        trial.fault(verb, node["name"])
        trial.fault("start", node["name"])
    trial.judge()


def celery(trial: Trial) -> None:
    """The shard is full, and then has no room even to block. Behind a balancer, each node hangs and is killed."""
    fleet = trial.fleet
    trial.fill_shard()
    trial.start_workers()
    trial.judge()
    trial.overfill()
    time.sleep(FULL_SECONDS)
    fleet.check_alive()
    ask(fleet, "DEL", "filler")
    time.sleep(CALM_SECONDS)
    trial.wait_until_all_work()
    trial.judge()
    for name in fleet.addresses:
        fleet.kill("work", name)
    with trial.balancer() as address:
        trial.start_workers(address)
        for node in trial.nodes * 2:
            trial.feed(CALM_SECONDS)
            trial.fault("pause", node["name"])
            trial.feed(HANG_SECONDS)
            trial.fault("kill", node["name"])
            trial.fault("start", node["name"])
        trial.judge(requeued="celery")


def move_due_jobs(trial: Trial) -> None:
    """A scheduler moves jobs in a full shard. No write gets `OOM`, which would put them in doubt."""
    fleet = trial.fleet
    fleet.variables["NO_RESULTS"] = "1"
    trial.start_workers()
    fleet.wait_for_workers()
    trial.signal_workers(signal.SIGSTOP)
    # Their pops time out, and then the jobs fall due.
    time.sleep(CALM_SECONDS)
    for _ in range(DUE_JOBS):
        fleet.submit("delayed")
    fleet.wait_for_producers()
    time.sleep(CALM_SECONDS)
    if fleet.name == "huey":
        ask(fleet, "EVAL", SCHEDULE_ALL, "2", "huey.redis.example", "huey.schedule.example")
    trial.fill()
    trial.signal_workers(signal.SIGCONT)
    trial.judge()
    if b"schedule" in (listed := ask(fleet, "WB.UNCLAIMED")):
        raise Failure(f"{fleet.name}: every job has run, but the ledger has {listed.split()}")
    ask(fleet, "DEL", "filler")
    for name in fleet.addresses:
        fleet.kill("work", name)
    del fleet.variables["NO_RESULTS"]
    time.sleep(CALM_SECONDS)
    trial.fill_shard()


def asynq(trial: Trial) -> None:
    """Its delayed and retried tasks wait for room."""
    trial.fill_shard(must_drain=False)


def drill(fleets: list[Fleet], waybill: str, cluster: Path) -> None:
    trials: dict[str, Callable[[Trial], None]] = {it.__name__: it for it in [rq, dramatiq, celery, asynq]}
    trials |= {"huey": move_due_jobs, "sidekiq": move_due_jobs, "bullmq": Trial.fill_shard}
    if others := [it.name for it in fleets if it.name not in trials]:
        raise Failure(f"these have no such trial: {others}")
    for fleet in fleets:
        with fleet:
            fleet.start("produce", FAR)
            trials[fleet.name](Trial(fleet, waybill, cluster))
