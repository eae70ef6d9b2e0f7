#!/usr/bin/env python3
"""Times a full snapshot, an increment and restores of one shard, and checks every restored key.

usage: scripts/measure-archive.py target/release/waybill 1000000 [--text] [--rclone PROGRAM]
"""

import argparse
import hashlib
import os
import re
import socket
import subprocess
import tempfile
import time
from collections.abc import Callable, Iterator
from contextlib import ExitStack, contextmanager
from pathlib import Path

PORT, STORE_PORT = 7710, 7719
BATCH = 2000
NODE = f"""cluster = "timed"
limits.max_memory = "32 GiB"
[[node]]
name = "one"
region = "here"
client = "127.0.0.1:{PORT}"
peer = "127.0.0.1:{PORT + 1}"
data = "data"
shards = [0]
"""


def wait_for(is_so: Callable[[], bool]) -> None:
    deadline = time.time() + 300
    while not is_so():
        assert time.time() < deadline, "gave up waiting"
        time.sleep(0.05)


def is_listening(port: int) -> bool:
    with socket.socket() as probe:
        return probe.connect_ex(("127.0.0.1", port)) == 0


@contextmanager
def server(words: list[str], port: int) -> Iterator[subprocess.Popen[bytes]]:
    with open(f"{port}.log", "w") as log, subprocess.Popen(words, stderr=log) as process:
        try:
            wait_for(lambda: is_listening(port))
            yield process
        finally:
            process.kill()


def exchange(keys: range, pair: Callable[[int], tuple[bytes, bytes]]) -> None:
    """Sends each key's request, and checks its reply."""
    with socket.create_connection(("127.0.0.1", PORT)) as link, link.makefile("rb") as replies:
        for start in range(0, len(keys), BATCH):
            pairs = [pair(key) for key in keys[start : start + BATCH]]
            link.sendall(b"".join(request for request, _ in pairs))
            expected = b"".join(reply for _, reply in pairs)
            assert replies.read(len(expected)) == expected, f"a wrong reply near {keys[start]}"


def snapshots() -> list[str]:
    return re.findall("archived a snapshot (.*)", Path(f"{PORT}.log").read_text())


def timed(title: str, words: list[str]) -> None:
    began = time.time()
    _, status, usage = os.wait4(subprocess.Popen(words, stdout=subprocess.DEVNULL).pid, 0)
    assert status == 0, title
    took, cpu = time.time() - began, usage.ru_utime + usage.ru_stime
    print(f"{title}: {took:.2f} s, {cpu:.2f} s of CPU, {usage.ru_maxrss >> 10} MiB")


def measure(waybill: str, count: int, is_text: bool, url: str) -> None:
    def value(key: int, version: int) -> bytes:
        noise = hashlib.shake_128(b"%d %d" % (key, version))
        return noise.digest(10) + b"x" * 990 if is_text else noise.digest(1000)

    def write(keys: range, version: int) -> None:
        request = b"*3\r\n$3\r\nSET\r\n$13\r\nkey:%09d\r\n$1000\r\n%b\r\n"
        exchange(keys, lambda key: (request % (key, value(key, version)), b"+OK\r\n"))

    def read(key: int) -> tuple[bytes, bytes]:
        version = 1 if key % 100 == 0 else 2 if key % 10 == 1 else 0
        return b"GET key:%09d\r\n" % key, b"$1000\r\n%b\r\n" % value(key, version)

    def command(name: str, *rest: str) -> list[str]:
        return [waybill, name, "--config", "cluster.toml", *rest]

    def configure(every: str) -> None:
        file = subprocess.check_output(command("config"), text=True).split("[backup]")[0]
        table = f'to = "{url}"\nevery = "{every}"\nfull_every = "100y"\nlog_every = "1s"'
        Path("cluster.toml").write_text(f"{file}[backup]\n{table}\n")
        subprocess.run(command("apply"), check=True, stdout=subprocess.DEVNULL)

    def peak(pid: int) -> int:
        return int(re.findall(r"VmHWM:\s*(\d+)", Path(f"/proc/{pid}/status").read_text())[0]) >> 10

    Path("cluster.toml").write_text(NODE)
    subprocess.run(command("form", "--name", "one"), check=True, stdout=subprocess.DEVNULL)
    with server(command("node", "--name", "one"), PORT) as node:
        write(range(count), 0)
        before = peak(node.pid)
        configure("100y")
        wait_for(lambda: len(snapshots()) > 0)
        print(f"full: {snapshots()[0]}; peak memory from {before} to {peak(node.pid)} MiB")
        write(range(0, count, 100), 1)
        configure("2s")
        wait_for(lambda: len(snapshots()) > 1)
        configure("100y")
        print(f"after 1% have changed: {snapshots()[1]}")
        write(range(1, count, 10), 2)
        point = ["--from", url, "--at", f"{time.time() + 0.1:.3f}"]
        time.sleep(3)
        one_key = ["--key", "key:000000001", "--as", "copy"]
        timed("restore-keys", command("restore-keys", *point, *one_key))
    subprocess.run(["rm", "-r", "data"], check=True)
    timed("restore, with a log that changes 10%", command("restore", "--name", "one", *point))
    with server(command("node", "--name", "one"), PORT):
        exchange(range(count), read)
        exchange(range(1), lambda _: (b"DBSIZE\r\n", b":%d\r\n" % count))
    print(f"all {count} keys are right")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("waybill", type=os.path.abspath)
    parser.add_argument("keys", type=int, help="each has 1,000 bytes")
    parser.add_argument("--text", action="store_true", help="values that compress very well")
    parser.add_argument("--rclone", help="archive to this program's S3 server, not to a folder")
    args = parser.parse_args()
    with tempfile.TemporaryDirectory() as folder, ExitStack() as servers:
        os.chdir(folder)
        Path("buckets/timed").mkdir(parents=True)
        url = f"file://{folder}/buckets/timed"
        if args.rclone:
            url, address = "s3://timed", f"127.0.0.1:{STORE_PORT}"
            os.environ.update(AWS_ACCESS_KEY_ID="waybill", AWS_SECRET_ACCESS_KEY="secret")
            os.environ.update(AWS_ENDPOINT_URL_S3=f"http://{address}")
            words = ["serve", "s3", "buckets", "--auth-key", "waybill,secret", "--addr", address]
            servers.enter_context(server([args.rclone, *words, "--etag-hash", ""], STORE_PORT))
        measure(args.waybill, args.keys, args.text, url)


if __name__ == "__main__":
    main()
