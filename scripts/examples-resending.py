"""Pushes jobs with redis-py and ioredis at their defaults, through a balancer, while their node is killed.

    examples-resending.py WAYBILL CLUSTER_FOLDER

Both clients send their unanswered pushes again. The cluster names `unique:*` in `clients.unique_pushes`, so those
lists must have each job once. The lists `any:*` must have some twice, or the run has shown nothing.
"""

import json
import socket
import subprocess
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from pathlib import Path

import redis  # type: ignore[import-not-found]

PRODUCERS, JOBS_EACH = 20, 100
KINDS = ["unique", "any"]
IOREDIS = f"""
import Redis from "ioredis";
const client = new Redis(Number(process.argv[1]), "127.0.0.1");
const produce = async (kind, name) => {{
  for (let n = 0; n < {JOBS_EACH}; n++) await client.rpush(kind + ":ioredis", name + "." + n);
}};
const names = [...Array({PRODUCERS}).keys()];
await Promise.all({KINDS}.flatMap((kind) => names.map((name) => produce(kind, name))));
client.disconnect();
"""


# While this is set, the first node's replies go nowhere. So some pushes are applied and unanswered when it is killed.
losing_replies = threading.Event()
reply_lost = threading.Semaphore(0)


def copy(source: socket.socket, sink: socket.socket, may_lose: bool) -> None:
    with suppress(OSError):
        while data := source.recv(65536):
            if may_lose and losing_replies.is_set():
                for _ in range(data.count(b"\n")):
                    reply_lost.release()
            else:
                sink.sendall(data)
    with suppress(OSError):
        sink.shutdown(socket.SHUT_RDWR)


def balance(listener: socket.socket, ports: list[int]) -> None:
    """Gives each connection to the first node that is up."""
    while True:
        client, _ = listener.accept()
        for port in ports:
            with suppress(OSError):
                node = socket.create_connection(("127.0.0.1", port))
                for ends in [(client, node, False), (node, client, port == ports[0])]:
                    threading.Thread(target=copy, args=ends, daemon=True).start()
                break


def produce(port: int, kind: str, name: int) -> None:
    client = redis.Redis("127.0.0.1", port)
    for number in range(JOBS_EACH):
        client.rpush(f"{kind}:redis-py", f"{name}.{number}")


def main(waybill: str, folder: str) -> None:
    nodes = json.loads((Path(folder) / "nodes.json").read_text())
    ports = [int(node["addr"].rsplit(":", 1)[1]) for node in nodes]
    listener = socket.create_server(("127.0.0.1", 0))
    port = listener.getsockname()[1]
    threading.Thread(target=balance, args=[listener, ports], daemon=True).start()
    reader = redis.Redis("127.0.0.1", ports[-1])
    lists = [f"{kind}:{client}" for client in ["redis-py", "ioredis"] for kind in KINDS]
    command = ["node", "--input-type=module", "-e", IOREDIS, str(port)]
    place = Path(__file__).resolve().parent.parent / "examples" / "node"
    with ThreadPoolExecutor(2 * PRODUCERS + 1) as pool:
        ioredis = pool.submit(subprocess.run, command, cwd=place, check=True)
        runs = [pool.submit(produce, port, kind, n) for kind in KINDS for n in range(PRODUCERS)]
        while not ioredis.done() and not all(reader.lindex(it, 5 * PRODUCERS) for it in lists):
            time.sleep(0.01)
        losing_replies.set()
        for _ in range(len(lists) * PRODUCERS):
            if not reply_lost.acquire(timeout=2):
                break
        fault = ["local", "fault", "--dir", folder, "kill", nodes[0]["name"]]
        subprocess.run([waybill, *fault], check=True)
        ioredis.result()
        for run in runs:
            run.result()
    repeats = dict.fromkeys(KINDS, 0)
    for name in lists:
        jobs = reader.lrange(name, 0, -1)
        twice = len(jobs) - len(set(jobs))
        print(f"{name}: {len(set(jobs))} jobs, {twice} of them twice")
        assert len(set(jobs)) == PRODUCERS * JOBS_EACH
        assert not reader.execute_command("WB.UNCLAIMED", name)
        repeats[name.split(":")[0]] += twice
    assert repeats["unique"] == 0 < repeats["any"]


if __name__ == "__main__":
    main(*sys.argv[1:])
