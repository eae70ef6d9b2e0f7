"""Keeps libraries at work while one region is killed and another is cut off, and accounts for every job.

A killed region loses its nodes, its worker and its producer. That worker reaches its node through a
tap, so a job counts as held by it only if the job was really sent to it.
"""

import re
import socket
import subprocess
import threading
import time
from collections import Counter
from contextlib import ExitStack, suppress
from itertools import pairwise

from fleet import Failure, Fleet

KILLED, CUT_OFF = "eu", "ap"
OUTAGE_SECONDS = 15
CALM_SECONDS = 10
# Each producer gets one job in each interval.
INTERVAL = 0.5
# A job goes to the thread that has waited longest, so a light load can pass a whole region by, as on Redis.
# This many jobs for each producer are more than all the workers have threads.
BURST = 16
MIX = ["plain"] * 4 + ["delayed", "retried"]
# BullMQ takes a job back from a dead worker within a minute and a half.
SETTLE_SECONDS = 100
# arq claims a job by its id before it reads it, and the claim lasts 310 s.
ARQ_CLAIM = re.compile(rb"PSETEX\r\n\$\d+\r\narq:in-progress:(\w+)")
JOB_NAME = re.compile(rb"(?:plain|delayed|retried)-\d+-job")
# Sidekiq never hands a job out again, so only a second push may explain a second run.
RECORDS_RESENDS = {"sidekiq": {"RUBYOPT": "-r./resends.rb"}}
PENDING_ENTRIES = """
local entries = {}
for _, group in ipairs(redis.call('XINFO', 'GROUPS', KEYS[1])) do
  for _, pending in ipairs(redis.call('XPENDING', KEYS[1], group[2], '-', '+', 1000)) do
    entries[#entries + 1] = redis.call('XRANGE', KEYS[1], pending[1], pending[1])
  end
end
return entries"""
BREACHES = {"MISSING", "RAN MORE OFTEN THAN IT WAS PUSHED"}


def names_in(data):
    return {name.decode() for name in JOB_NAME.findall(data)}


class Tap:
    """Passes connections on to a node, and keeps what each side sends."""

    def __init__(self, address):
        self._node = tuple(address.rsplit(":", 1))
        self._listener = socket.create_server(("127.0.0.1", 0))
        self._streams, self._requests = [], []
        self.address = "127.0.0.1:%d" % self._listener.getsockname()[1]
        threading.Thread(target=self._accept, daemon=True).start()

    def jobs(self):
        return names_in(b" ".join(self._streams))

    def claims(self):
        return {job_id.decode() for job_id in ARQ_CLAIM.findall(b" ".join(self._requests))}

    def _accept(self):
        while True:
            worker, _ = self._listener.accept()
            with suppress(OSError):
                node = socket.create_connection(self._node)
                self._streams.append(bytearray())
                self._requests.append(bytearray())
                for ends in [(node, worker, self._streams[-1]), (worker, node, self._requests[-1])]:
                    threading.Thread(target=self._pass_on, args=ends, daemon=True).start()

    @staticmethod
    def _pass_on(source, sink, kept):
        with suppress(OSError):
            while data := source.recv(65536):
                kept += data
                sink.sendall(data)
            sink.shutdown(socket.SHUT_WR)


def ask(fleet: Fleet, *words: str) -> bytes:
    url = f"redis://{next(iter(fleet.addresses.values()))}/{fleet.database}"
    return subprocess.run(["redis-cli", "-u", url, *words], capture_output=True, check=True).stdout


def in_ledger(fleet):
    keys = ask(fleet, "WB.UNCLAIMED").splitlines()[::2]
    return names_in(b" ".join(ask(fleet, "WB.UNCLAIMED", key) for key in keys if key))


def under_claim(fleet, tap):
    """The jobs that are still whole in arq's queue, and wait for a claim of the killed worker's to end."""
    ids = tap.claims() & set(ask(fleet, "ZRANGE", "arq:queue", "0", "-1").decode().split())
    ids = [job_id for job_id in ids if int(ask(fleet, "PTTL", f"arq:in-progress:{job_id}")) > 0]
    return names_in(b" ".join(ask(fleet, "GET", f"arq:job:{job_id}") for job_id in ids))


def pending_in_groups(fleet):
    """The jobs that are still in a stream, where a group awaits their acknowledgement."""
    streams = ask(fleet, "SCAN", "0", "COUNT", "100000", "TYPE", "stream").split()[1:]
    return names_in(b" ".join(ask(fleet, "EVAL_RO", PENDING_ENTRIES, "1", stream) for stream in streams))


def keep_busy(fleets, seconds, regions):
    """Submits jobs for so long. The workers of these regions must run some in the second half."""
    began, rounds = time.time(), int(seconds / INTERVAL)

    def idle_regions(fleet):
        return regions - {run.region for run in fleet.attempts(since=began + seconds / 2)}

    for number in range(rounds):
        for fleet in fleets:
            fleet.check_alive()
            fleet.submit(MIX[number % len(MIX)])
            if number == rounds * 3 // 4 and idle_regions(fleet):
                for _ in range(BURST):
                    fleet.submit("plain")
        time.sleep(INTERVAL)
    for fleet in fleets:
        if idle := idle_regions(fleet):
            raise Failure(f"{fleet.name}: no job ran in {sorted(idle)}")


def as_they_settle(fleets):
    """Yields each fleet after SETTLE_SECONDS. One that is slower than its producers, as RQ is, gets
    longer only while its workers have not paused since the last job was submitted."""
    began = time.time()

    def has_paused(fleet):
        times = [began, *sorted(run.time for run in fleet.attempts(since=began)), time.time()]
        return any(later - earlier > CALM_SECONDS for earlier, later in pairwise(times))

    time.sleep(SETTLE_SECONDS)
    while fleets:
        settled = [fleet for fleet in fleets if has_paused(fleet)]
        yield from settled
        fleets = [fleet for fleet in fleets if fleet not in settled]
        time.sleep(INTERVAL)


def account(fleet, tap):
    """Returns how many acknowledged jobs had each fate, and the jobs whose fate breaks a promise."""
    queued, ran, ledger, held = fleet.events("queued"), fleet.events("ran"), in_ledger(fleet), tap.jobs()
    claimed, resent = under_claim(fleet, tap), fleet.events("resent")
    pending = pending_in_groups(fleet)

    def fate_of_repeated(name):
        if fleet.name not in RECORDS_RESENDS:
            return "ran more than once"
        if len(ran[name]) <= 1 + len(resent.get(name, [])):
            return "pushed again by its client, and ran again"
        return "RAN MORE OFTEN THAN IT WAS PUSHED"

    def fate(name):
        if name in ran:
            return "ran once" if len(ran[name]) == 1 else fate_of_repeated(name)
        if name in ledger:
            return "in the ledger"
        if name in pending:
            return "pending in its group"
        if name in claimed:
            return "queued, and claimed by the killed worker"
        return "held by the killed worker" if name in held else "MISSING"

    fates = {name: fate(name) for name in sorted(queued.keys() | ran.keys())}
    return Counter(map(fates.get, queued)), {name: fates[name] for name in fates if fates[name] in BREACHES}


def drill(fleets, waybill, cluster):
    def fault(*words):
        print(*words, flush=True)
        subprocess.run([waybill, "local", "fault", "--dir", cluster, *words], check=True, stdout=subprocess.DEVNULL)

    everywhere = set(fleets[0].addresses)
    taps = [Tap(fleet.addresses[KILLED]) for fleet in fleets]
    with ExitStack() as stack:
        for fleet, tap in zip(fleets, taps):
            stack.enter_context(fleet)
            fleet.variables |= RECORDS_RESENDS.get(fleet.name, {})
            fleet.start_everywhere("produce")
            for region in everywhere:
                fleet.start("work", region, tap.address if region == KILLED else None)
        keep_busy(fleets, 2 * CALM_SECONDS, everywhere)

        # One last job each, so that the kill finds some under way.
        for fleet in fleets:
            fleet.submit("plain")
        time.sleep(0.1)
        fault("kill", KILLED)
        for fleet in fleets:
            fleet.kill("work", KILLED)
            fleet.kill("produce", KILLED)
        keep_busy(fleets, OUTAGE_SECONDS, everywhere - {KILLED})
        fault("start", KILLED)
        for fleet in fleets:
            fleet.start("work", KILLED)
            fleet.start("produce", KILLED)
        keep_busy(fleets, 2 * CALM_SECONDS, everywhere)

        fault("cut", CUT_OFF)
        keep_busy(fleets, OUTAGE_SECONDS, everywhere - {CUT_OFF})
        fault("heal")
        keep_busy(fleets, 4 * CALM_SECONDS, everywhere)

        breaches = {}
        for fleet in as_they_settle(fleets):
            fleet.check_alive()
            fates, breaches[fleet.name] = account(fleet, taps[fleets.index(fleet)])
            unanswered = fleet.submitted.keys() - fleet.events("queued").keys()
            anyway = len(unanswered & fleet.events("ran").keys())
            print(f"{fleet.name:9} {fates.total()} acknowledged: {dict(fates)}; ", end="")
            print(f"{len(unanswered)} not acknowledged, of which {anyway} ran", flush=True)
        if any(breaches.values()):
            raise Failure(f"jobs are missing, or were handed out twice: {breaches}")
