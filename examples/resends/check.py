"""Kills each node of a region under some producers, and accounts for their jobs. scripts/resends calls this.

check.py WAYBILL CLUSTER_FOLDER TOOLS_FOLDER CLIENT...
"""

import json
import subprocess
import sys
import threading
import time
from collections import Counter
from collections.abc import Callable
from contextlib import ExitStack
from pathlib import Path

# With three shards, each of these tags is in another.
TAGS = "abc"
# A write takes far longer than this, so every node has some in flight when it is killed.
PUSH_SECONDS = 0.01
# Long enough for a client to refresh its slots, and so to turn to another node.
DOWN_SECONDS = 6
# A client has recovered once so many of its latest answers are confirmations.
STREAK = 200
# Only turns a hang into a failure.
PATIENCE = 180


class Producer:
    def __init__(self, name: str, process: subprocess.Popen[str]) -> None:
        self.name, self.process = name, process
        self.lists = [f"{{{tag}}}:{name}" for tag in TAGS]
        self.sent = 0
        # Each job and whether it was confirmed, in the order of the answers.
        self.answers: list[tuple[str, bool]] = []
        threading.Thread(target=self._listen, daemon=True).start()

    def _listen(self) -> None:
        for line in self.process.stdout or []:
            job, outcome = line.split()
            self.answers.append((job, outcome == "queued"))

    def push(self) -> None:
        if self.process.poll() is not None:
            sys.exit(f"FAILED: {self.name} has exited")
        # A client that is starting would otherwise get thousands at once.
        if self.answers or not self.sent:
            print(self.lists[self.sent % len(TAGS)], self.sent, file=self.process.stdin, flush=True)
            self.sent += 1

    def has_streak_since(self, first: int) -> bool:
        return sum(is_queued and int(job) >= first for job, is_queued in self.answers[-STREAK:]) == STREAK

    def judge(self, address: str) -> bool:
        read = ["redis-cli", "-e", "-u", f"redis://{address}", "lrange"]
        texts = [subprocess.check_output([*read, it, "0", "-1"], text=True) for it in self.lists]
        stored = Counter(job for text in texts for job in text.split())
        lost = sum(is_queued and job not in stored for job, is_queued in self.answers)
        twice = sum(count > 1 for count in stored.values())
        # Only a push that a kill has caught in flight can show a re-send.
        caught = sum(not is_queued and job in stored for job, is_queued in self.answers)
        print(
            f"{self.name}: of {self.sent} jobs, {lost} were lost, {twice} pushed twice, and {caught} caught in flight"
        )
        return not lost and not twice and caught > 0


def main(waybill: str, folder: str, tools: str, *names: str) -> None:
    nodes = json.loads((Path(folder) / "nodes.json").read_text())
    near = [it for it in nodes if it["region"] == nodes[-1]["region"]]
    masters = [it["cluster_addr"] for it in near]
    java = ["java", "-cp", f"{tools}/java:{tools}/java/*"]
    commands = {
        "lettuce": [*java, "WithLettuce", *masters],
        "redisson": [*java, "WithRedisson", near[0]["addr"]],
        "redisson-cluster": [*java, "WithRedisson", *masters],
        "redis-rs": [f"{tools}/rust/debug/with-redis-rs", *masters],
    }
    producers: list[Producer] = []

    def wait(what: str, is_done: Callable[[], bool], pushes: bool = True) -> None:
        deadline = time.monotonic() + PATIENCE
        while not is_done():
            if time.monotonic() > deadline:
                sys.exit(f"FAILED: gave up waiting until {what}")
            for producer in producers if pushes else []:
                producer.push()
            time.sleep(PUSH_SECONDS)

    def feed(seconds: float) -> None:
        end = time.monotonic() + seconds
        wait("the time has passed", lambda: time.monotonic() > end)

    def recover() -> None:
        firsts = [(it, it.sent) for it in producers]
        wait("every client works", lambda: all(it.has_streak_since(first) for it, first in firsts))

    def fault(verb: str, node: str) -> None:
        with subprocess.Popen([waybill, "local", "fault", "--dir", folder, verb, node]) as process:
            wait(f"the {verb} of {node}", lambda: process.poll() is not None)
        if process.returncode:
            sys.exit(f"FAILED: could not {verb} {node}")

    with ExitStack() as stack:
        for name in names:
            process = subprocess.Popen(commands[name], stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
            stack.callback(process.kill)
            producers.append(Producer(name, process))
        recover()
        if early := [it.name for it in producers if not all(is_queued for _, is_queued in it.answers)]:
            sys.exit(f"FAILED: these had errors before any fault: {early}")
        for node in near:
            fault("kill", node["name"])
            feed(DOWN_SECONDS)
            fault("start", node["name"])
            recover()
        wait("every push is answered", lambda: all(len(it.answers) == it.sent for it in producers), pushes=False)
        if [it for it in producers if not it.judge(nodes[0]["addr"])]:
            sys.exit("FAILED")


if __name__ == "__main__":
    main(*sys.argv[1:])
