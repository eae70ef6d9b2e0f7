#!/usr/bin/env python3
"""Runs Waybill, plain Redis and their load on separate machines, with one node on each.

`plan` runs once, and makes a folder to copy to every machine. Each other step runs on all the
machines at once, which is up to you, except for the faults, which run on the machine that is to
suffer them. The first machine gathers the results and prints them. docs/scale.md has an example.

The folder holds every key and password, and results are served to anyone, so this is for
benchmarks only. Linux only.
"""

import argparse
import binascii
import contextlib
import json
import os
import re
import resource
import shlex
import shutil
import signal
import statistics
import subprocess
import sys
import time
import urllib.request
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

ROUND_TRIPS = ["us-east:us-west=60", "us-east:eu=80", "us-east:ap=150", "us-west:eu=140", "us-west:ap=100", "eu:ap=150"]
REDIS_PORT, RESULTS_PORT = 7379, 8379
REDIS_SETTINGS = ["--save", "", "--protected-mode", "no", "--maxclients", "19000", "--tcp-backlog", "16384"]
# One node's share of the fleet.
KEYS, CONNECTIONS, RATE = 166_667, 150, 8_333
WARMUP, DRAIN = 3, 2
# Between two runs, the next one connects and the last one's jobs are accounted for.
GAP = 11
# For each system under test: its list of servers, the route to them, and whether a machine's clients
# are spread over the nodes of its region or stay with the node of that name, which is their own.
SYSTEMS = {
    "direct": ("nodes.json", "direct", "region"),
    "split": ("nodes.json", "direct --hot-through-gateways", "region"),
    "gateway": ("nodes.json", "gateway", "region"),
    "sidecar": ("nodes.json", "gateway", "name"),
    "redis": ("redis.json", "partitioned", "region"),
}


def plan(options):
    hosts = [line.split() for line in Path(options.hosts).read_text().splitlines()]
    regions = {region: [host for other, host in hosts if other == region] for region, _ in hosts}
    command = [options.waybill, "init", "--dir", options.site, "--data", "data", "--client-name", "fleet"]
    command += [f"--region={region}={','.join(names)}" for region, names in regions.items()]
    printed = subprocess.check_output(command + [f"--rtt={it}" for it in ROUND_TRIPS], text=True)
    config = (options.site / "cluster.toml").read_text()
    if options.tls:
        (options.site / "password").write_text(re.search(r"admin +admin +(\S+)", printed)[1])
    else:
        config = re.sub(r"(?m)^(\[\[user\]\]\n(.+\n)+|client_tls.*\n)", "", config)
        config = re.sub(r"(?m)^certificates.*", "trust_everyone_on_the_network = true", config)
        shutil.rmtree(options.site / "certs")
    (options.site / "cluster.toml").write_text(config)
    nodes = []
    for table in config.split("[[node]]\n")[1:]:
        keys = dict(re.findall(r'(?m)^(\w+) = "(.*)"', table))
        node = {"name": keys["name"], "region": keys["region"], "addr": keys["client"], "http": keys["http"]}
        nodes.append(node | ({"cluster_addr": keys["cluster"]} if "cluster" in keys else {}))
    redis = [{"name": it["name"], "region": it["region"], "addr": f"{host_of(it)}:{REDIS_PORT}"} for it in nodes]
    (options.site / "nodes.json").write_text(json.dumps(nodes))
    (options.site / "redis.json").write_text(json.dumps(redis))


def host_of(node):
    return node["addr"].rpartition(":")[0]


def fetch(url, timeout=10):
    with urllib.request.urlopen(url, timeout=timeout) as response:
        return response.read()


def eventually(seconds, attempt):
    deadline = time.monotonic() + seconds
    while True:
        try:
            return attempt()
        except OSError:
            if time.monotonic() > deadline:
                raise
            time.sleep(0.2)


class Machine:
    """The steps that one machine takes."""

    def __init__(self, options):
        self.options, self.site, self.work = options, options.site.resolve(), options.work.resolve()
        self.nodes = json.loads((self.site / "nodes.json").read_text())
        self.index = [host_of(it) for it in self.nodes].index(options.host)
        self.node = self.nodes[self.index]
        self.neighbours = [it for it in self.nodes if it["region"] == self.node["region"]]
        self.results = self.work / "results"
        self.results.mkdir(parents=True, exist_ok=True)
        # A cluster client has a connection to each node of its region.
        _, most_files = resource.getrlimit(resource.RLIMIT_NOFILE)
        resource.setrlimit(resource.RLIMIT_NOFILE, (most_files, most_files))

    def pid(self, name):
        """Of a program that `launch` started, if it still runs."""
        with contextlib.suppress(OSError):
            pid = int((self.work / f"{name}.pid").read_text())
            if Path(f"/proc/{pid}/cwd").resolve(strict=True) == self.work:
                return pid

    def launch(self, name, *command):
        if not self.pid(name):
            with (self.work / f"{name}.log").open("a") as log:
                process = subprocess.Popen(command, cwd=self.work, stdin=subprocess.DEVNULL, stdout=log, stderr=log)
            (self.work / f"{name}.pid").write_text(str(process.pid))

    def waybill(self, *args, servers="nodes.json"):
        login = []
        if servers == "nodes.json" and (self.site / "password").exists():
            os.environ["WAYBILL_PASSWORD"] = (self.site / "password").read_text()
            login = ["--user", "admin", "--cacert", self.site / "certs/ca.pem", "--tls-name", "fleet"]
        else:
            os.environ.pop("WAYBILL_PASSWORD", None)
        return [str(it) for it in (self.options.waybill, *args, "--nodes", self.site / servers, *login)]

    def metrics(self):
        with contextlib.suppress(OSError):
            text = fetch(f"http://{self.node['http']}/metrics", timeout=1).decode()
            return {name: float(value) for name, value in re.findall(r"(?m)^waybill_(\w+)\S* (\S+)$", text)}
        return {}

    def start(self):
        """Starts whatever is not running, and waits until the node's lane is open."""
        config = (self.site / "cluster.toml").read_text()
        config = config.replace('certificates = "certs"', f'certificates = "{self.site}/certs"')
        config = config.replace('data = "data/', f'data = "{self.options.data.resolve()}/')
        (self.work / "cluster.toml").write_text("".join(f"{it}\n" for it in self.options.set) + config)
        node = ["--config", str(self.work / "cluster.toml"), "--name", self.node["name"]]
        if self.options.form:
            subprocess.run([self.options.waybill, "form", *node], check=True, stdout=subprocess.DEVNULL)
        began = time.monotonic()
        self.launch("node", self.options.waybill, "node", *node)
        self.launch("redis", "redis-server", "--bind", self.options.bind, "--port", str(REDIS_PORT), *REDIS_SETTINGS)
        self.launch("results", sys.executable, "-m", "http.server", "-b", self.options.bind, "-d", "results", str(RESULTS_PORT))
        while not self.metrics().get("lane_open"):
            if not self.pid("node"):
                sys.exit((self.work / "node.log").read_text()[-500:])
            time.sleep(0.25)
        print(f"{self.node['name']} open after {time.monotonic() - began:.1f} s")

    def kill(self):
        if pid := self.pid("node"):
            os.kill(pid, signal.SIGKILL)
        while self.pid("node"):
            time.sleep(0.05)
        if self.options.wipe:
            shutil.rmtree(self.options.data / self.node["name"], ignore_errors=True)

    def stutter(self):
        pid, end = self.pid("node"), time.monotonic() + self.options.seconds
        while time.monotonic() < end:
            os.kill(pid, signal.SIGSTOP)
            time.sleep(0.15)
            os.kill(pid, signal.SIGCONT)
            time.sleep(0.05)

    def admin(self):
        sys.exit(subprocess.call(self.waybill(*self.options.args)))

    def bench(self, servers, route, reach, part, *more):
        keys = self.options.keys * len(self.nodes)
        share = ["--only", self.node[reach], "--part", part, "--route", *route.split()]
        return self.waybill("bench", "mixed", "--quiet", "--keys", keys, *share, *more, servers=servers)

    def preload(self):
        """Waybill copies a key to every region, and Redis has to be given it in each."""
        for system in self.options.systems:
            servers, loaders = {"waybill": ("nodes.json", self.nodes), "redis": ("redis.json", self.neighbours)}[system]
            began, part = time.monotonic(), f"{loaders.index(self.node)}/{len(loaders)}"
            subprocess.run(self.bench(servers, "partitioned", "name", part, "--preload", "only"), check=True)
            if self.index == 0:
                print(f"{system} loaded in {time.monotonic() - began:.0f} s")

    def publish(self, name, value):
        (self.results / f"{name}.new").write_text(json.dumps(value))
        (self.results / f"{name}.new").replace(self.results / name)

    def collect(self, node, name, patience=30):
        return eventually(patience, lambda: fetch(f"http://{host_of(node)}:{RESULTS_PORT}/{name}"))

    def run(self):
        """Runs the load against each system in turn. SYSTEM@RATE sets the rate for each node."""
        options, count = self.options, len(self.nodes)
        period = WARMUP + options.duration + GAP
        if self.index == 0:
            self.publish(f"{options.name}.start", int(time.time()) + options.lead)
        first = int(self.collect(self.nodes[0], f"{options.name}.start"))
        # The wall clock may be set wrong during a run.
        offset = time.monotonic() - time.time()
        with ThreadPoolExecutor() as pool:
            runs = []
            for turn, label in enumerate(options.systems * options.rounds):
                system, _, rate = label.partition("@")
                name, start = f"{options.name}.{turn}", first + turn * period
                load = ["--preload", "no", "--connections", CONNECTIONS * count, "--rate", int(rate or RATE) * count]
                load += ["--warmup", WARMUP, "--duration", options.duration, "--drain", DRAIN, "--start-at", start]
                load += ["--hot-tag", self.tag_for(options.hot_shard)]
                load += ["--record", self.results / f"{name}.record", *shlex.split(options.bench)]
                command = self.bench(*SYSTEMS[system], f"{self.index}/{count}", *load)
                generator = subprocess.Popen(command, stdout=subprocess.DEVNULL)
                costs = self.watch("redis" if system == "redis" else "node", start + WARMUP + offset)
                runs.append(pool.submit(self.finish, generator, name, costs | {"label": label, "start": start}))
            for run in runs:
                run.result()
        if self.index == 0:
            for turn in range(len(runs)):
                self.summarise(f"{options.name}.{turn}")

    def tag_for(self, shard):
        shard_of = lambda tag: binascii.crc_hqx(tag.encode(), 0) % 16384 * len(self.neighbours) // 16384
        return next(tag for tag in map(str, range(100_000)) if shard_of(tag) == shard)

    def finish(self, generator, name, costs):
        generator.wait()
        self.publish(f"{name}.costs", costs)

    def watch(self, program, start):
        """What the measured seconds cost this machine, and the state of its clock."""

        def cpu():
            user, nice, system, _, _, irq, softirq, stolen = map(int, Path("/proc/stat").read_text().split()[1:9])
            ticks = [user + nice + system + irq + softirq, stolen, 0]
            with contextlib.suppress(OSError):
                ticks[2] = sum(map(int, Path(f"/proc/{self.pid(program)}/stat").read_text().split()[13:15]))
            return [it / os.sysconf("SC_CLK_TCK") for it in ticks]

        time.sleep(max(start - time.monotonic(), 0))
        before, samples, seconds = cpu(), [], self.options.duration
        for second in range(seconds):
            samples.append(self.metrics())
            time.sleep(max(start + second + 1 - time.monotonic(), 0))
        busy, stolen, server = ((new - old) / seconds for new, old in zip(cpu(), before))
        names = ["clock_error_seconds", "clock_wall_ahead_seconds", "lane_open", "seals_total", "resident_bytes", "data_bytes"]
        names += ["lane_head_start_seconds", "replica_reads_total", "replica_reads_waited_total", "replica_read_wait_seconds_total"]
        return {"busy": busy, "stolen": stolen, "server": server} | {name: [it.get(name) for it in samples] for name in names}

    def summarise(self, name):
        """Merges a run's parts into NAME.report, which is `waybill bench --json` with each machine's costs."""
        parts = self.work / "parts"
        parts.mkdir(exist_ok=True)

        def gather(node):
            with contextlib.suppress(OSError):
                costs = json.loads(self.collect(node, f"{name}.costs"))
                (parts / node["name"]).write_bytes(self.collect(node, f"{name}.record", patience=0))
                return node["name"], costs

        with ThreadPoolExecutor(64) as pool:
            costs = dict(filter(None, pool.map(gather, self.nodes)))
        if not costs:
            return print(f"{name}: no generator finished")
        merge = [self.options.waybill, "bench", "merge", "--json", *(parts / it for it in costs)]
        report = json.loads(subprocess.run(merge, stdout=subprocess.PIPE).stdout) | {"machines": costs}
        self.publish(f"{name}.report", report)
        print(describe(name, report), flush=True)

    def begins(self):
        """Prints when a run's measurement begins, for timing its faults."""
        print(int(self.collect(self.nodes[0], f"{self.options.name}.start")) + WARMUP)

    def show(self):
        """Prints the results of a `run` again, on the first machine."""
        for path in sorted(self.results.glob(f"{self.options.name}.*.report"), key=os.path.getmtime):
            print(describe(path.stem, json.loads(path.read_text())))

    def phases(self):
        """Prints what clients saw in stretches of a run, on the first machine."""
        report = json.loads((self.results / f"{self.options.name}.report").read_text())
        for phase in self.options.phases:
            seconds, _, faulty = phase.partition(":")
            timeline = report["timeline"][slice(*map(int, seconds.split("-")))]
            regions, words = [it for it in report["regions"] if it != faulty], []
            for kind in report["latency"].keys() & {"pop", "read"}:
                rows = [second[kind][region] for second in timeline for region in regions]
                slowest, tail = max(it["max_ms"] or 0 for it in rows), statistics.median(it["p99_ms"] or 0 for it in rows)
                words.append(f"{kind} slowest {slowest:.0f}, usual p99 {tail:.0f}, {failed_percent(rows):.3f}% failed")
            print(f"{phase}: " + "; ".join(sorted(words)))


def failed_percent(rows):
    failed = sum(row[it] for row in rows for it in ("refused", "unknown", "unsent"))
    return 100 * failed / max(failed + sum(row["ok"] for row in rows), 1)


def describe(name, report):
    machines, latency = list(report["machines"].values()), report["latency"]
    figure = lambda ms: "-" if ms is None else f"{ms:.1f}" if ms < 100 else f"{ms:.0f}"
    words = []
    for kind in ("read", "write", "pop"):
        if rows := latency.get(kind):
            tails = "/".join(figure(rows[it]["p99_ms"]) for it in (report["regions"] if kind == "pop" else ["all"]))
            words.append(f"{kind} p50 {figure(rows['all']['p50_ms'])} p99 {tails} max {figure(rows['all']['max_ms'])}")
    totals = [rows["all"] for rows in latency.values()]
    words.append(f"{sum(it['per_second'] for it in totals):.0f}/s, {failed_percent(totals):.3f}% failed")
    spread = lambda key: f"{statistics.median(it[key] for it in machines):.2f}/{max(it[key] for it in machines):.2f}"
    words.append(f"cores (median/most) server {spread('server')} machine {spread('busy')} stolen {spread('stolen')}")
    series = lambda key: [values for it in machines if (values := [value for value in it[key] if value is not None])]
    if errors := sorted(1000 * value for values in series("clock_error_seconds") for value in values):
        walls = [1000 * values[-1] for values in series("clock_wall_ahead_seconds")]
        words.append(f"clock error {statistics.median(errors):.1f}/{errors[-1]:.1f} wall skew {max(walls) - min(walls):.0f}")
    growth = lambda key: sum(max(values) - values[0] for values in series(key))
    if waited := growth("replica_reads_waited_total"):
        share, mean = waited / growth("replica_reads_total"), growth("replica_read_wait_seconds_total") / waited
        words.append(f"{100 * share:.1f}% of reads waited, {1000 * mean:.1f} on average")
    words.append(f"seals {growth('seals_total'):.0f}")
    words.append(f"generator lag p99 {report['generator']['lag_p99_ms']:.1f}")
    if report["failed"]:
        words.append(f"FAILED {report['jobs']} {report['wrong_examples'][:2]}")
    words += [it for it in report["warnings"] if "fell behind" not in it]
    return f"{name} {machines[0]['label']}: " + "; ".join(words)


def main():
    parser = argparse.ArgumentParser(prog="scripts/measure fleet", description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--site", type=Path, default="site", help="the folder that `plan` makes")
    parser.add_argument("--waybill", default="waybill")
    parser.add_argument("--host", default=os.uname().nodename, help="this machine, as `plan` was told")
    parser.add_argument("--work", type=Path, default="fleet", help="for this machine's logs and results")
    parser.add_argument("--data", type=Path, default="fleet/data", help="for this machine's node")
    parser.add_argument("--keys", type=int, default=KEYS, help="for each machine; the default makes a shard 5 GB")
    steps = parser.add_subparsers(dest="step", required=True)
    step = steps.add_parser("plan", help="make the site's folder")
    step.add_argument("hosts", help='a file with a "region host" line for each machine')
    step.add_argument("--tls", action="store_true", help="with TLS and passwords, which Redis does not get")
    step = steps.add_parser("start", help=Machine.start.__doc__)
    step.add_argument("--form", action="store_true", help="for a new cluster")
    step.add_argument("--bind", default="0.0.0.0", help="where Redis and the results listen")
    step.add_argument("--set", action="append", default=[], help="a line for cluster.toml: tuning.commit_margin='20ms'")
    steps.add_parser("preload", help="write the keys").add_argument("systems", nargs="+", choices=["waybill", "redis"])
    step = steps.add_parser("run", help=Machine.run.__doc__)
    step.add_argument("name", help="a new one each time")
    step.add_argument("systems", nargs="+", metavar="SYSTEM", help=", ".join(SYSTEMS))
    step.add_argument("--rounds", type=int, default=1)
    step.add_argument("--duration", type=int, default=15)
    step.add_argument("--lead", type=int, default=GAP, help="seconds for all machines to get ready")
    step.add_argument("--hot-shard", type=int, default=0, help="the shard that has the hot list (default: %(default)s)")
    step.add_argument("--bench", default="--hot-queue", help="more for `waybill bench` (default: %(default)s)")
    steps.add_parser("begins", help=Machine.begins.__doc__).add_argument("name")
    steps.add_parser("show", help=Machine.show.__doc__).add_argument("name")
    step = steps.add_parser("phases", help=Machine.phases.__doc__)
    step.add_argument("name", help="as `run` printed it")
    step.add_argument("phases", nargs="+", metavar="FROM-TO[:REGION]", help="seconds, and a region to leave out")
    steps.add_parser("kill", help="kill this node").add_argument("--wipe", action="store_true", help="and empty its disk")
    steps.add_parser("stutter", help="stop this node for 150 ms in every 200").add_argument("seconds", type=float)
    steps.add_parser("admin", help="run `waybill ARGS` with the nodes and a login").add_argument("args", nargs=argparse.REMAINDER)
    options = parser.parse_args()
    if options.step == "plan":
        plan(options)
    else:
        getattr(Machine(options), options.step.replace("-", "_"))()


if __name__ == "__main__":
    main()
