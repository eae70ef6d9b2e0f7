#!/usr/bin/env python3
"""Measures how long one large request holds up other clients, on a fresh local cluster.

    cargo build --release && scripts/measure large push slow-push pop

Four bystanders use the same shard: a writer on the same node, a writer in eu, and a reader in each
of the two. Each sends a command every 10 ms without waiting for replies, on connections of its own.
"held" is its slowest answer during the large request, less its median before. All times are in ms.
"""

import argparse
import asyncio
import contextlib
import json
import socket
import statistics
import subprocess
import tempfile
import time
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path

MIB = 1 << 20
BYSTANDERS = {
    "write here": ("us-east", "INCR here"),
    "write eu": ("eu", "INCR there"),
    "read here": ("us-east", "GET other"),
    "read eu": ("eu", "GET other"),
}


def encode(*words):
    words = [word if isinstance(word, bytes) else str(word).encode() for word in words]
    return b"*%d\r\n" % len(words) + b"".join(b"$%d\r\n%s\r\n" % (len(it), it) for it in words)


def push(mebibytes, items):
    return encode("RPUSH", "big", *[b"x" * (mebibytes * MIB // items)] * items)


HOLD = encode("WB.HOLD", 60_000)
# For each name: the cap on the links to eu and ap, what is sent beforehand, and the request.
CASES = {
    "nothing": (None, lambda: ([], encode("PING"))),
    "push": (None, lambda: ([], push(60, 4))),
    "push-8": (None, lambda: ([], push(8, 1))),
    "slow-push": (5_000_000, lambda: ([HOLD], push(20, 4))),
    "slow-push-unheld": (5_000_000, lambda: ([], push(20, 4))),
    "get": (None, lambda: ([HOLD, encode("SET", "big", b"x" * 60 * MIB)], encode("GET", "big"))),
    "pop": (None, lambda: ([HOLD, push(60, 1)], encode("LPOP", "big"))),
}


def send(address, case):
    """Runs in a process of its own, so that its copying delays no bystander."""
    before, request = CASES[case][1]()
    with socket.create_connection(address) as connection, connection.makefile("rb") as replies:
        connection.sendall(b"".join(before))
        for _ in before:
            replies.readline()
        time.sleep(1.5 if before else 0.5)
        began = time.monotonic()
        connection.sendall(request)
        reply = replies.readline().strip()
        if reply.startswith(b"$"):
            replies.read(int(reply[1:]) + 2)
        return began, time.monotonic(), reply.decode()


async def stand_by(address, command, answers):
    idle = []

    async def ask():
        reader, writer = idle.pop() if idle else await asyncio.open_connection(*address)
        sent = time.monotonic()
        writer.write(encode(*command.split()))
        reply = await reader.readline()
        answers.append((sent, time.monotonic() - sent, reply.startswith(b"-")))
        idle.append((reader, writer))

    async with asyncio.TaskGroup() as asking:
        while True:
            asking.create_task(ask())
            await asyncio.sleep(0.01)


async def measure(folder, case, repeats):
    nodes = json.loads((folder / "nodes.json").read_text())
    address = {node["region"]: ("127.0.0.1", int(node["addr"].rsplit(":", 1)[1])) for node in nodes}
    suspicions = lambda: sum(log.read_text().count('event="suspected"') for log in folder.glob("logs/*.log"))
    answers = {name: [] for name in BYSTANDERS}
    tasks = [asyncio.create_task(stand_by(address[region], command, answers[name])) for name, (region, command) in BYSTANDERS.items()]
    await asyncio.sleep(1)
    usual = {name: statistics.median(took for _, took, _ in answers[name]) for name in answers}
    with ProcessPoolExecutor(1) as sender:
        for _ in range(repeats):
            earlier = suspicions()
            began, ended, reply = await asyncio.wrap_future(sender.submit(send, address["us-east"], case))
            # A bystander that is still held up has its answer within 1.5 s.
            await asyncio.sleep(1.5 if CASES[case][0] else 0.8)
            during = {name: [it for it in answers[name] if it[0] + it[1] > began] for name in answers}
            held = [f"{name} {(max(it[1] for it in during[name]) - usual[name]) * 1000:.0f}" for name in answers]
            errors = sum(it[2] for seen in during.values() for it in seen)
            print(f"{case}: {reply[:9]} in {(ended - began) * 1000:.0f}; held: {', '.join(held)}; "
                  f"{errors} errors, {suspicions() - earlier} suspicions", flush=True)
    for task in tasks:
        task.cancel()


@contextlib.contextmanager
def cluster(program, port, cap):
    with tempfile.TemporaryDirectory() as folder:
        def local(verb, *words):
            subprocess.run([program, "local", verb, "--dir", folder, *map(str, words)], check=True, stdout=subprocess.DEVNULL)

        try:
            local("up", "--detach", "--port", port, "--set", "limits.max_value='62 MiB'")
            for region in ["eu", "ap"] if cap else []:
                local("fault", "slow", region, "--rate", cap)
            yield Path(folder)
        finally:
            local("down")


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("cases", nargs="+", choices=CASES)
    parser.add_argument("--program", default="target/release/waybill")
    parser.add_argument("--port", type=int, default=7000)
    parser.add_argument("--repeats", type=int, default=3, help="requests on each cluster")
    options = parser.parse_args()
    for case in options.cases:
        with cluster(options.program, options.port, CASES[case][0]) as folder:
            asyncio.run(measure(folder, case, options.repeats))


if __name__ == "__main__":
    main()
