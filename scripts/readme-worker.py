"""Runs the README's worker, as it is printed there, through cuts and restarts. It must live, and book every job.

Give it the program, and it starts the README's cluster on free ports:
    python3 scripts/readme-worker.py target/debug/waybill
"""

import json
import re
import subprocess
import sys
import tempfile
import time
import uuid
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from pathlib import Path
from threading import Event

from redis import Redis, RedisError  # type: ignore[import-not-found]

README = Path(__file__).resolve().parent.parent / "README.md"
WORKERS_PER_REGION = 4
# What is done, for how many seconds, and what undoes it. The long cut outlasts a lease.
FAULTS = [
    ("cut ap", 7, "heal"),
    ("stop eu", 2, "start eu"),
    ("kill ap", 2, "start ap"),
    ("cut eu", 35, "heal"),
    ("kill all", 1, "start all"),
]
SECONDS_BETWEEN_FAULTS = 4
# Only turns a hang into a failure.
PATIENCE = 180


def worker_program(port: int) -> str:
    [program] = re.findall(r"```python\n(.*?)```", README.read_text(), re.DOTALL)
    program, ports = re.subn(r"port=\d+", f"port={port}", program)
    assert ports == 1, "the README's worker names no port"
    return program


def ask(client: Redis, *words: str) -> object:
    """Sends the command until it is answered."""
    deadline = time.monotonic() + PATIENCE
    while True:
        try:
            return client.execute_command(*words)
        except RedisError:
            if time.monotonic() > deadline:
                raise
            time.sleep(0.2)


def produce(port: int, stop: Event) -> list[str]:
    client = Redis(port=port)
    jobs = []
    while not stop.wait(0.05):
        jobs.append(job := f"job:{uuid.uuid4()}")
        ask(client, "WB.ONCE", job, "HSET", job, "to", "Rotterdam")
        ask(client, "WB.ONCE", f"push-{job}", "RPUSH", "{jobs}:ready", job)
    return jobs


def drill(waybill: str, folder: str) -> None:
    def inject(fault: str) -> None:
        print(fault, flush=True)
        subprocess.run([waybill, "local", "fault", "--dir", folder, *fault.split()], check=True)

    nodes = json.loads((Path(folder) / "nodes.json").read_text())
    ports = list({node["region"]: int(node["addr"].rpartition(":")[2]) for node in nodes}.values())
    stop = Event()
    with ExitStack() as cleanup:
        workers = []
        for port in ports * WORKERS_PER_REGION:
            workers.append(subprocess.Popen([sys.executable, "-c", worker_program(port)], stdout=subprocess.DEVNULL))
            cleanup.callback(workers[-1].kill)
        pool = cleanup.enter_context(ThreadPoolExecutor(len(ports)))
        cleanup.callback(stop.set)
        producers = [pool.submit(produce, port, stop) for port in ports]

        time.sleep(SECONDS_BETWEEN_FAULTS)
        print("restart every node", flush=True)
        subprocess.run([waybill, "restart", "--dir", folder], check=True, stdout=subprocess.DEVNULL)
        for fault, seconds, undo in FAULTS:
            time.sleep(SECONDS_BETWEEN_FAULTS)
            inject(fault)
            time.sleep(seconds)
            inject(undo)
        time.sleep(SECONDS_BETWEEN_FAULTS)
        stop.set()

        jobs = [job for producer in producers for job in producer.result()]
        client, deadline = Redis(port=ports[0]), time.monotonic() + PATIENCE
        waiting = jobs
        while waiting := [job for job in waiting if ask(client, "HMGET", job, "to", "truck") != [b"Rotterdam", b"9"]]:
            assert time.monotonic() < deadline, f"these jobs were never booked: {waiting}"
            time.sleep(1)
        assert all(worker.poll() is None for worker in workers), "a worker has exited"
        print(f"{len(workers)} workers have booked all {len(jobs)} jobs")


def main(waybill: str) -> None:
    with tempfile.TemporaryDirectory() as folder:
        up = [waybill, "local", "up", "--dir", folder, "--shards", "2", "--port", "0", "--detach"]
        subprocess.run(up, check=True, stdout=subprocess.DEVNULL)
        try:
            drill(waybill, folder)
        finally:
            subprocess.run([waybill, "local", "down", "--dir", folder], check=True, stdout=subprocess.DEVNULL)


if __name__ == "__main__":
    main(*sys.argv[1:])
