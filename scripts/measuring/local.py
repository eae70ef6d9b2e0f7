#!/usr/bin/env python3
"""Measures the rows of docs/performance.md on this machine, each on a fresh local cluster.

    cargo build --release && scripts/measure local open closed peak

Latencies are in ms, for us-east/us-west/eu/ap. CPU is in cores, averaged over the measured
seconds: the busiest serving threads, all nodes, all proxies and the generators, then the nodes
by thread. "stolen" is what a virtual machine's host withheld, and "queued" is how many threads were
waiting for a core, on average. Linux only.
"""

import argparse
import contextlib
import json
import os
import re
import shlex
import shutil
import signal
import subprocess
import sys
import tempfile
import threading
import time
import urllib.request
from collections import Counter
from pathlib import Path

PEAK = "hot-queue --workers 400 --pipeline 50"
# A hot queue, and a little of `mixed` on the same shard to show what reads see meanwhile.
WITH_READS = "mixed --small-keys --rate 10000 --connections 400 --hot-queue"
PEAK_WITH_READS = WITH_READS + " 500000 --workers 400 --pipeline 50"
SIXTEEN = "--shards 4"
# The generator's default of five threads leaves each up to 70% busy, and its lag then adds to the reads' tail.
MIXED = "mixed --threads 8"
DOUBLED = "--rtt 120,160,300,280,200,300"
FLEET_KEYS = "mixed --keys 40000000 --small-keys"
FLEET_LOAD = FLEET_KEYS + " --rate 150000 --hot-queue --connections 31000 --threads 2 --gather 1000"

# For each name: the options of `local up`, and those of `bench`.
RUNS = {
    "open": ("", "hot-queue"),
    "closed": ("", "hot-queue --closed"),
    "forty": ("", "hot-queue --closed --workers 40"),
    "rtt-60": ("--rtt 60", "hot-queue"),
    "rtt-150": ("--rtt 150", "hot-queue"),
    "doubled": (DOUBLED, "hot-queue"),
    "jitter": ("--jitter 10", "hot-queue"),
    "peak": ("", PEAK + " --rate 500000 --duration 60"),
    "peak-tls": ("--tls", PEAK + " --rate 500000 --duration 60"),
    "capacity": ("", "hot-queue --workers 3000 --pipeline 50 --closed --backlog 500000"),
    "overload": ("", PEAK + " --rate 1500000 --backlog 500000"),
    "pickup": ("", "dispatch"),
    "mixed": (SIXTEEN, MIXED),
    "mixed-direct": (SIXTEEN, MIXED + " --route direct"),
    "mixed-hot": (SIXTEEN, MIXED + " --hot-queue"),
    "mixed-hot-key": (SIXTEEN, MIXED),
    "mixed-large": (SIXTEEN, MIXED),
    "reads": ("", WITH_READS),
    "reads-large": ("", WITH_READS),
    "peak-reads": ("", PEAK_WITH_READS),
    "stutter": ("", WITH_READS),
    "dead": ("", WITH_READS),
    "heal": ("", WITH_READS + " --hold 60 --hold-in ap --duration 20 --fault '4:cut ap' --fault '14:heal'"),
    "mixed-stress": (SIXTEEN, MIXED + " --writes 30"),
    "small-keys": ("", "mixed --small-keys --keys 4000000 --rate 20000"),
    "idle-240": ("--shards 60", None),
    "load-240": ("--shards 60", FLEET_LOAD),
    "kill-240": ("--shards 60", FLEET_LOAD + " --duration 60 --fault '10:kill eu' --fault '25:start eu'"),
}
for region in ["us-east", "us-west", "eu", "ap"]:
    for fault, undo in [("kill", f"start {region}"), ("pause", f"resume {region}"), ("cut", "heal")]:
        faults = f"--duration 14 --fault '2:{fault} {region}' --fault '8:{undo}'"
        RUNS[f"{fault}-{region}"] = ("", f"{WITH_READS} {faults}")
        RUNS[f"peak-{fault}-{region}"] = ("", f"{PEAK} --rate 500000 {faults}")
        RUNS[f"peak-reads-{fault}-{region}"] = ("", f"{PEAK_WITH_READS} {faults}")

# What else goes on during a run: for each node named, a `redis-benchmark` that goes as fast as it can.
LARGE = [("us-east-0", "-c 4 -r 16 -d 1000000 -t set"), ("eu-0", "-c 4 -r 16 -d 1000000 -t set"), ("us-east-0", "-c 1 -r 16 -t get")]
NEIGHBOURS = {
    "mixed-hot-key": [(f"us-east-{node}", "-c 10 HMGET wb:hash:00000000 body version") for node in range(4)],
    "mixed-large": LARGE,
    "reads-large": LARGE,
}

# A node that is stopped again and again from the start of the warm-up: for how many seconds, and how long it runs between.
STOPS = {"stutter": ("eu-0", 0.15, 0.05), "dead": ("eu-0", 3600, 0)}

# One process may hold only so many connections.
CONNECTIONS_PER_GENERATOR = 10_000
WARMUP = 3


class Cluster:
    def __init__(self, options, up):
        self.waybill, self.dir = options.waybill, Path(tempfile.mkdtemp(dir=options.dir))
        self.up = [*shlex.split(up), *shlex.split(options.up), "--port", str(options.port)]

    def __enter__(self):
        began = time.monotonic()
        self.local("up", "--detach", *self.up)
        self.ready_after = time.monotonic() - began
        return self

    def __exit__(self, *_):
        self.local("down")
        shutil.rmtree(self.dir)

    def local(self, verb, *args):
        command = [self.waybill, "local", verb, "--dir", self.dir, *args]
        subprocess.run(command, check=True, stdout=subprocess.DEVNULL)

    def nodes(self):
        return [node["pid"] for node in json.loads((self.dir / "nodes.json").read_text())]

    def node(self, name):
        return next(node for node in json.loads((self.dir / "nodes.json").read_text()) if node["name"] == name)

    def port(self, name):
        return self.node(name)["addr"].rpartition(":")[2]

    def metrics(self):
        """Those of the first node, by name."""
        address = re.search(r'^http = "(.*)"', next(self.dir.glob("*.toml")).read_text(), re.M)[1]
        text = urllib.request.urlopen(f"http://{address}/metrics", timeout=5).read().decode()
        return {name: float(value) for name, value in re.findall(r"^waybill_(\w+)\S* (\S+)$", text, re.M)}

    def proxies(self):
        helpers = json.loads((self.dir / "local.json").read_text())["helpers"]
        return [helper["pid"] for helper in helpers.values()]

    def log_lines(self):
        return {line for log in self.dir.glob("logs/*.log") for line in log.read_text().splitlines()}


def resident_bytes(pid):
    try:
        return int(Path(f"/proc/{pid}/statm").read_text().split()[1]) * os.sysconf("SC_PAGE_SIZE")
    except OSError:
        return 0


def threads(pid):
    """For each thread: its name without a number, and the seconds that it has run and has queued."""
    found = {}
    for task in Path(f"/proc/{pid}/task").glob("*"):
        with contextlib.suppress(OSError):
            ran, queued, _ = (int(it) / 1e9 for it in (task / "schedstat").read_text().split())
            name = "loop" if task.name == str(pid) else re.split(r"[-_\n]", (task / "comm").read_text())[0]
            found[task] = (name, ran, queued)
    return found


def machine():
    """The seconds that its processors have been busy, and have waited for a virtual machine's host."""
    user, nice, system, _, _, irq, softirq, stolen = map(int, Path("/proc/stat").read_text().split()[1:9])
    return [it / os.sysconf("SC_CLK_TCK") for it in (user + nice + system + irq + softirq, stolen)]


def watch(cluster, generators, seconds):
    groups = {"nodes": cluster.nodes(), "proxies": cluster.proxies(), "load": [it.pid for it in generators]}
    sample = lambda: {group: {k: v for pid in pids for k, v in threads(pid).items()} for group, pids in groups.items()}
    old_lines, before, machine_before = cluster.log_lines(), sample(), machine()
    time.sleep(seconds)
    after, (busy, stolen) = sample(), ((new - old) / seconds for new, old in zip(machine(), machine_before))
    ran, queued, busiest = Counter(), Counter(), Counter()
    for group, tasks in after.items():
        for task, (name, *times) in tasks.items():
            cores, waiting = ((new - old) / seconds for new, old in zip(times, before[group].get(task, (name, 0, 0))[1:]))
            ran[group] += cores
            if group == "nodes":
                ran[name] += cores
                busiest[name] = max(busiest[name], cores)
            queued[name if group == "nodes" else group] += waiting
    show = lambda cores, names: " ".join(f"{name} {cores[name]:.2f}" for name in names)
    serving = [name for name in ("loop", "gateway") if name in busiest]
    parts = [name for name, cores in ran.most_common() if name not in groups and cores >= ran["nodes"] / 50]
    resident = sum(map(resident_bytes, groups["nodes"])) / len(groups["nodes"])
    return (
        f"cpu busiest {show(busiest, serving)}, all {show(ran, groups)} (nodes: {show(ran, parts)}) machine {busy:.1f} "
        f"stolen {stolen:.2f}; queued {show(queued, serving + ['load'])}; rss {resident / 1e6:.0f} MB"
        + troubles(cluster.log_lines() - old_lines)
    )


def troubles(lines):
    """Each replica that learns of a seal logs it."""
    text = "\n".join(lines)
    found = f"; seals {text.count(' is sealed')}"
    for what in ("sync", "turn"):
        if times := sorted(map(int, re.findall(rf"a {what} was slow.*ms=(\d+)", text))):
            found += f"; {len(times)} slow {what}s, median {times[len(times) // 2]} max {times[-1]}"
    return found


def read_waits(cluster):
    """How many of the first node's reads have waited, and its clock error now."""
    with contextlib.suppress(OSError, KeyError, ZeroDivisionError):
        metrics = cluster.metrics()
        waited, seconds = metrics["replica_reads_waited_total"], metrics["replica_read_wait_seconds_total"]
        share, error = waited / metrics["replica_reads_total"], metrics["clock_error_seconds"]
        return f"; {share:.1%} of reads waited, mean {1000 * seconds / waited:.2f}, clock error {1000 * error:.2f}"
    return ""


def last_value(args, option, default):
    values = [value for name, value in zip(args, args[1:]) if name == option]
    return int(values[-1]) if values else default


@contextlib.contextmanager
def beside(cluster, neighbours):
    """Yields a list, which gets each neighbour's requests a second at the end."""
    outputs, rates = [tempfile.TemporaryFile("w+") for _ in neighbours], []
    commands = [["redis-benchmark", "-q", "-n", "1000000000", "-p", cluster.port(node), *args.split()] for node, args in neighbours]
    running = [subprocess.Popen(command, stdout=output, stderr=output) for command, output in zip(commands, outputs)]
    try:
        yield rates
    finally:
        for process, output in zip(running, outputs):
            has_failed = process.poll() is not None
            process.kill()
            output.seek(0)
            found = re.findall(r"rps=\S+ \(overall: (\d+)", output.read())
            rates.append("FAILED" if has_failed or not found else found[-1])


@contextlib.contextmanager
def stopping(cluster, name, stopped_for, runs_for):
    pid, is_over = cluster.node(name)["pid"], threading.Event()

    def repeat():
        while not is_over.wait(runs_for):
            os.kill(pid, signal.SIGSTOP)
            is_over.wait(stopped_for)
            os.kill(pid, signal.SIGCONT)

    thread = threading.Thread(target=repeat)
    thread.start()
    try:
        yield
    finally:
        is_over.set()
        thread.join()


def bench(cluster, args, neighbours, stops):
    """Returns the report, and what the run cost."""
    command = [cluster.waybill, "bench", *args, "--nodes", cluster.dir / "nodes.json", "--quiet"]
    if "--tls" in cluster.up:
        command += ["--cacert", cluster.dir / "certs/ca.pem"]
    parts = -(-last_value(args, "--connections", 1) // CONNECTIONS_PER_GENERATOR)
    if args[0] == "mixed":
        subprocess.run([*command, "--preload", "only"], check=True)
        command += ["--preload", "no"]
    start = int(time.time()) + 2 + 3 * parts
    records = [cluster.dir / f"part-{part}.json" for part in range(parts)]
    generators = [
        subprocess.Popen(
            [*command, "--part", f"{part}/{parts}", "--start-at", str(start), "--record", record],
            stdout=subprocess.DEVNULL,
        )
        for part, record in enumerate(records)
    ]
    time.sleep(max(start - time.time(), 0))
    with beside(cluster, neighbours) as rates, stopping(cluster, *stops) if stops else contextlib.nullcontext():
        time.sleep(start + WARMUP - time.time())
        cost = watch(cluster, generators, last_value(args, "--duration", 30))
    cost += read_waits(cluster)
    cost += f"; neighbours {'/'.join(rates)} a second" if rates else ""
    for generator in generators:
        generator.wait()
    merged = subprocess.run([cluster.waybill, "bench", "merge", "--json", *records], stdout=subprocess.PIPE)
    return json.loads(merged.stdout), cost


def figure(ms):
    return "-" if ms is None else f"{ms:.2f}" if ms < 10 else f"{ms:.0f}"


def describe(name, rows, regions, columns=("p50", "p99", "p999", "max")):
    regions = regions if name in ("pop", "pickup", "read") else ["all"]
    words = [f"{name} {rows['all']['per_second']:.0f}/s"]
    for column in columns:
        words.append(column + " " + "/".join(figure(rows[it][f"{column}_ms"]) for it in regions))
    misses = [(miss, rows["all"][miss]) for miss in ("nil", "refused", "unknown", "unsent")]
    return " ".join(words + [f"{miss} {count}" for miss, count in misses if count])


def summarise(report, by_second):
    regions, main = report["regions"], next(iter(report["latency"]))
    lines = [
        describe(name, rows, regions)
        for name, rows in report["latency"].items()
        if name in (main, "read") or name == "push" and rows["all"]["refused"] and not report["phases"]
    ]
    lines += [describe(name, rows, regions, ["p99"]) for name, rows in report["latency"].items() if name in ("write", "queue")]
    for phase in report["phases"]:
        classes = [(name, rows) for name, rows in phase["latency"].items() if name in (main, "read")]
        figures = ", ".join(describe(name, rows, regions, ["p99", "max"]) for name, rows in classes)
        lines.append(f"after {phase['after']}: {figures}")
    if report["phases"]:
        # From two seconds after the first fault, until the second.
        gone = report["timeline"][report["faults"][0]["second"] + 2 : report["phases"][-1]["seconds"]["start"]]
        worst = (max((second[main][it]["p99_ms"] or 0 for second in gone), default=0) for it in regions)
        lines.append("meanwhile, the worst second's p99 " + "/".join(figure(ms or None) for ms in worst))
    for name in set(by_second) & set(report["latency"]):
        lines.append(f"{name} p99 by second " + " ".join(figure(it[name]["all"]["p99_ms"]) for it in report["timeline"]))
    lines.append(f"generator lag p99 {report['generator']['lag_p99_ms']:.1f}")
    if report["failed"] or not report["jobs"]:
        lines.append(f"FAILED {report['jobs']} {report['wrong_examples'][:1]}")
    return "; ".join(lines)


def main():
    parser = argparse.ArgumentParser(prog="scripts/measure local", description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("names", nargs="+", choices=RUNS, metavar="NAME", help=" ".join(RUNS))
    parser.add_argument("--waybill", default=Path(__file__).parents[2] / "target/release/waybill")
    parser.add_argument("--up", default="", help="more for `local up`, such as '--program OLDER-BUILD'")
    parser.add_argument("--bench", default="", help="more for `bench`, such as '--duration 10'")
    parser.add_argument("--by-second", action="append", default=[], metavar="CLASS", help="also its p99 over time")
    parser.add_argument("--port", type=int, default=7000)
    parser.add_argument("--dir", help="where the clusters' folders go")
    options = parser.parse_args()
    for name in options.names:
        up, load = RUNS[name]
        with Cluster(options, up) as cluster:
            if load:
                args = overridden(shlex.split(load), shlex.split(options.bench))
                report, cost = bench(cluster, args, NEIGHBOURS.get(name, []), STOPS.get(name))
                result = summarise(report, options.by_second)
            else:
                time.sleep(WARMUP)
                result, cost = f"ready in {cluster.ready_after:.1f} s", watch(cluster, [], 10)
            print(f"{name}: {result}; {cost}", flush=True)


def overridden(args, more):
    """`bench` takes each option once."""
    for option in set(more) & set(args) - {"--fault"}:
        if option.startswith("--"):
            del args[args.index(option) : args.index(option) + 2]
    return args + more


if __name__ == "__main__":
    sys.exit(main())
