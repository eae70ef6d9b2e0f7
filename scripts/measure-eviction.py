#!/usr/bin/env python3
"""Measures eviction on a local cluster of four regions.

    WAYBILL=target/release/waybill VALKEY=valkey-server scripts/measure-eviction.py [hits] [pressure] [splits] [queue]

hits      The hit rate beside Valkey's two policies, with room for the same number of keys.
pressure  Bursts, large values, and cache keys that are few among others. Any OOM fails the run.
splits    How long large writes across shards take.
queue     The hot queue beside a steady cache load, with room for all keys and then without.
"""

import contextlib
import itertools
import os
import random
import re
import socket
import subprocess
import sys
import tempfile
import threading
import time
from collections.abc import Iterable, Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

WAYBILL = os.environ.get("WAYBILL", "target/release/waybill")
PAGE = "x" * 500
Command = Sequence[object]


class Client:
    def __init__(self, port: int) -> None:
        self.port = port
        self.link = socket.create_connection(("127.0.0.1", port), 60)
        self.link.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        self.replies = self.link.makefile("rb")

    def reply(self) -> str | None:
        line = self.replies.readline().decode().rstrip()
        if line[0] == "-":
            raise RuntimeError(line)
        if line[0] == "*":
            return str([self.reply() for _ in range(int(line[1:]))])
        if line[0] == "$":
            return None if line == "$-1" else self.replies.read(int(line[1:]) + 2)[:-2].decode()
        return line[1:]

    def pipe(self, commands: Iterable[Command]) -> list[str | None]:
        frames = [f"*{len(it)}\r\n" + "".join(f"${len(str(word))}\r\n{word}\r\n" for word in it) for it in commands]
        threading.Thread(target=self.link.sendall, args=["".join(frames).encode()], daemon=True).start()
        return [self.reply() for _ in frames]

    def call(self, *words: object) -> str:
        return self.pipe([words])[0] or ""

    def info(self, field: str) -> int:
        return int(re.findall(rf"^{field}:(\d+)", self.call("INFO"), re.MULTILINE)[0])

    def fill(self, prefix: str, count: int, value: str = PAGE) -> None:
        self.pipe(["SET", f"{prefix}{number:08}", value] for number in range(count))


@contextlib.contextmanager
def waybill(mebibytes: int, *options: str) -> Iterator[tuple[str, list[Client]]]:
    with tempfile.TemporaryDirectory() as folder:
        settings = ["--set", f'limits.max_memory = "{mebibytes} MiB"', "--cache-keys", "c:*", *options]
        try:
            subprocess.check_output([WAYBILL, "local", "up", "--dir", folder, "--port", "0", "--detach", *settings])
            ports = re.findall(r'^client = ".*:(\d+)"', Path(folder, "cluster.toml").read_text(), re.MULTILINE)
            yield folder, [Client(int(port)) for port in ports]
        finally:
            subprocess.check_output([WAYBILL, "local", "down", "--dir", folder])


@contextlib.contextmanager
def valkey(policy: str, room: int) -> Iterator[Client]:
    with socket.create_server(("127.0.0.1", 0)) as free:
        port = free.getsockname()[1]
    options = ["--bind", "127.0.0.1", "--port", str(port), "--save", "", "--maxmemory-policy", policy]
    with subprocess.Popen([os.environ.get("VALKEY", "valkey-server"), *options], stdout=subprocess.PIPE) as server:
        try:
            assert server.stdout and any(b"Ready to accept" in line for line in server.stdout)
            client = Client(port)
            client.fill("c:", room)
            # It counts the buffers of a pipeline too.
            client.call("CONFIG", "SET", "maxmemory", client.info("used_memory") + 400_000)
            client.call("FLUSHALL", "SYNC")
            yield client
        finally:
            server.kill()


def hit_rate(clients: list[Client], room: int, times: int, skew: float) -> str:
    """Asks the regions in turn, and stores what it misses. The first half is not counted."""
    keys = [f"c:{number:08}" for number in range(room * times)]
    weights = list(itertools.accumulate(rank**-skew for rank in range(1, len(keys) + 1)))
    dice, rates = random.Random(1), []
    for client in itertools.islice(itertools.cycle(clients), 80 * room // 500):
        asked = dice.choices(keys, cum_weights=weights, k=500)
        missed = [key for key, it in zip(asked, client.pipe(["GET", key] for key in asked), strict=True) if not it]
        client.pipe(["SET", key, PAGE] for key in dict.fromkeys(missed))
        rates.append(1 - len(missed) / len(asked))
    counted = rates[len(rates) // 2 :]
    return f"{sum(counted) / len(counted):.1%} with {clients[0].call('DBSIZE')} keys"


def compare_hits(skew: float, times: int) -> str:
    with waybill(8, "--rtt", "1") as (_, clients):
        clients[0].fill("c:", 20_000)
        clients[0].fill("c:", 1)
        room = int(clients[0].call("DBSIZE"))
    with waybill(8, "--rtt", "1") as (_, clients):
        row = f"Zipf {skew}, {times} times the memory: Waybill {hit_rate(clients, room, times, skew)}"
        room = int(clients[0].call("DBSIZE"))
    for policy in ["allkeys-lru", "allkeys-lfu"]:
        with valkey(policy, room) as client:
            row += f", {policy} {hit_rate([client], room, times, skew)}"
    return row


def hits() -> None:
    with ThreadPoolExecutor(4) as pool:
        print(*pool.map(compare_hits, [0.99, 0.99, 0.7, 0.7], [2, 10, 2, 10]), sep="\n", flush=True)


def pressure() -> None:
    for name, others, count, size in [
        ("small values", 0, 100_000, 50),
        ("values of 10 KB", 0, 2500, 10_000),
        ("values of 4 MB", 0, 8, 4_000_000),
        ("few among 500,000 other keys", 500_000, 200, 100_000),
    ]:
        with waybill(64, "--rtt", "60") as (_, clients), ThreadPoolExecutor(8) as pool:
            clients[0].fill("job:", others, "queued")
            began = time.monotonic()
            writers = enumerate(Client(it.port) for it in clients * 2)
            for done in [pool.submit(it.fill, f"c:{number}:", count, "x" * size) for number, it in writers]:
                done.result()
            took = time.monotonic() - began
            assert "0" not in clients[1].pipe(["EXISTS", f"job:{number:08}"] for number in range(others))
            kept = int(clients[0].call("DBSIZE")) - others
            print(f"A burst, {name}: {8 * count} writes in {took:.1f} s, no OOM, {kept} kept", flush=True)


def splits() -> None:
    keys = [f"c:{number}" for number in range(100_000)]
    trials: dict[str, list[Command]] = {
        "SET": [["SET", keys[0], PAGE]],
        "MSET of 100": [["MSET", *(it for key in keys[:100] for it in (key, PAGE))]],
        "MSET of 100,000": [["MSET", *(it for key in keys for it in (key, "x"))]],
        "DEL of 100,000": [["DEL", *keys]],
        "MSET of 30 MB": [["MSET", *(it for key in keys[:300] for it in (key, PAGE * 200))]],
        "MULTI of 10,000": [["MULTI"], *(["SET", key, PAGE] for key in keys[:10_000]), ["EXEC"]],
    }
    with waybill(256, "--rtt", "60", "--shards", "3") as (_, clients):
        for name, commands in trials.items():
            began = time.monotonic()
            clients[0].pipe(commands)
            print(f"{name}: {1000 * (time.monotonic() - began):.0f} ms", flush=True)


def queue() -> None:
    for mebibytes in [4096, 64]:
        with waybill(mebibytes, "--rtt", "60") as (folder, clients):
            clients[0].fill("c:", 100_000)
            load = ["--nodes", f"{folder}/nodes.json", "--duration", "15", "--workers", "2500", "--quiet"]
            with subprocess.Popen([WAYBILL, "bench", *load]) as bench:
                for turn in itertools.takewhile(lambda _: bench.poll() is None, itertools.count()):
                    clients[turn % 4].fill(f"c:{turn}:", 2000)
                    time.sleep(0.2 - time.monotonic() % 0.2)
            print(f"That was with {mebibytes} MiB, and {clients[0].info('evicted_keys')} evictions.", flush=True)


PARTS = {part.__name__: part for part in [hits, pressure, splits, queue]}
for chosen in sys.argv[1:] or PARTS:
    PARTS[chosen]()
