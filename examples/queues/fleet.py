"""One library's producers and workers, one of each in every region, and what they have recorded."""

import os
import signal
import subprocess
import time
from collections import defaultdict
from collections.abc import Callable
from dataclasses import dataclass, field
from pathlib import Path

HERE = Path(__file__).resolve().parent
KINDS = ["plain", "delayed", "retried"]
# Only turns a hang into a failure.
PATIENCE = 180


@dataclass
class Library:
    """In the commands, {tools} is where scripts/queues has installed things."""

    folder: str
    work: str
    produce: str
    features: str | None = None
    variables: dict = field(default_factory=dict)
    # Its jobs of any other kind are plain ones.
    kinds: tuple = tuple(KINDS)


def python_library(name, work, environment="python", **variables):
    programs = f"{{tools}}/{environment}/bin"
    python = f"{programs}/python"
    commands = [f"{programs}/{work}", f"{python} with_{name}.py", f"{python} features_{name}.py"]
    return Library("python", *commands, variables)


def stream_library(name, work, *kinds):
    programs = "{tools}/streams/bin"
    return Library("python", f"{programs}/{work}", f"{programs}/python with_{name}.py", kinds=kinds)


SPRING = "java -cp {tools}/spring:{tools}/spring/* Jobs"

# Each has the database of its position, from 1.
LIBRARIES = {
    "sidekiq": Library("sidekiq", "sidekiq --require ./jobs.rb --concurrency 10", "ruby jobs.rb", "ruby features.rb"),
    "bullmq": Library("bullmq", "node jobs.mjs work", "node jobs.mjs produce", "node features.mjs"),
    "celery": python_library("celery", "celery --app with_celery worker --concurrency 2 --hostname {region}"),
    "rq": python_library("rq", "python with_rq.py work"),
    # By default an idle worker polls only about once a second, and so a busy one can take every job.
    "dramatiq": python_library(
        "dramatiq", "dramatiq with_dramatiq --processes 1 --threads 10", dramatiq_worker_timeout="50"
    ),
    "asynq": Library("asynq", "{tools}/asynq work", "{tools}/asynq produce", "{tools}/asynq features"),
    "huey": python_library("huey", "huey_consumer with_huey.huey --workers 10"),
    "arq": python_library("arq", "arq with_arq.Worker", environment="arq"),
    "faststream": stream_library("faststream", "python with_faststream.py work"),
    "taskiq": stream_library("taskiq", "taskiq worker with_taskiq:broker --workers 1", "retried"),
    "docket": stream_library("docket", "python with_docket.py work", *KINDS),
    "spring": Library("spring", f"{SPRING} work", f"{SPRING} produce", kinds=()),
}


class Failure(Exception):
    pass


@dataclass
class Event:
    region: str
    time: float


class Fleet:
    def __init__(self, name, addresses, tools, folder):
        self.name, self.addresses, self.tools = name, addresses, tools
        self.database = 1 + list(LIBRARIES).index(name)
        self.folder = folder / name
        self.folder.mkdir()
        self.processes = {}
        self.variables = dict(LIBRARIES[name].variables)
        # When each job was given to a producer.
        self.submitted = {}
        # If it is supervised, a worker that exits is started again, and counted.
        self.is_supervised, self.exits = False, 0
        self._events = defaultdict(lambda: defaultdict(list))
        self._log = open(self.folder / "events", "a+")

    def __enter__(self):
        return self

    def __exit__(self, failure, *_):
        for role, region in list(self.processes):
            self.kill(role, region)
        for log in sorted(self.folder.glob("*.log")) if failure else []:
            print(f"--- {self.name}: {log.name}", *log.read_text().splitlines()[-15:], sep="\n")

    def start(self, role: str, region: str, address: str | None = None) -> None:
        """`role` is "work" or "produce"."""
        library = LIBRARIES[self.name]
        url = f"redis://{address or self.addresses[region]}/{self.database}"
        names = {"tools": self.tools, "region": region}
        words = [word.format(**names) for word in getattr(library, role).split()]
        settings = {"REDIS_URL": url, "REGION": region, "JOB_FOLDER": str(self.folder)}
        with open(self.folder / f"{role}-{region}.log", "a") as log:
            self.processes[role, region] = subprocess.Popen(
                words,
                cwd=HERE / library.folder,
                env=os.environ | self.variables | settings | {"PYTHONDONTWRITEBYTECODE": "1"},
                stdin=subprocess.PIPE,
                stdout=log,
                stderr=log,
                start_new_session=True,
            )

    def try_features(self, near, far):
        """Runs the library's features program, with its client in one region and its worker in another."""
        library = LIBRARIES[self.name]
        near, far = (f"redis://{self.addresses[region]}/{self.database}" for region in (near, far))
        with open(self.folder / "features.log", "a") as log:
            return subprocess.run(
                library.features.format(tools=self.tools).split(),
                cwd=HERE / library.folder,
                env=os.environ | {"REDIS_URL": near, "WORKER_URL": far, "PYTHONDONTWRITEBYTECODE": "1"},
                stdout=subprocess.PIPE,
                stderr=log,
                text=True,
            )

    def start_everywhere(self, role: str) -> None:
        for region in self.addresses:
            self.start(role, region)

    def kill(self, role: str, region: str) -> None:
        process = self.processes.pop((role, region))
        try:
            os.killpg(process.pid, signal.SIGKILL)
        except ProcessLookupError:
            pass
        process.wait()

    def submit(self, kind: str) -> None:
        """Gives a job to each producer."""
        kind = kind if kind in LIBRARIES[self.name].kinds else "plain"
        for (role, _), process in self.processes.items():
            if role == "produce":
                name = f"{kind}-{len(self.submitted)}-job"
                self.submitted[name] = time.time()
                os.write(process.stdin.fileno(), f"{name}\n".encode())

    def events(self, kind: str) -> dict[str, list[Event]]:
        """For each job, its events of one kind: queued, error, resent, failed or ran."""
        position = self._log.tell()
        while (line := self._log.readline()).endswith("\n"):
            event, name, region, at = line.split()
            self._events[event][name].append(Event(region, float(at)))
            position = self._log.tell()
        self._log.seek(position)
        return dict(self._events[kind])

    def attempts(self, since: float = 0) -> list[Event]:
        """The runs of all jobs, with those that failed because they were meant to."""
        jobs = [*self.events("ran").values(), *self.events("failed").values()]
        return [run for runs in jobs for run in runs if run.time > since]

    def regions_at_work(self):
        return {run.region for runs in self.events("ran").values() for run in runs}

    def check_alive(self) -> None:
        for (role, region), process in list(self.processes.items()):
            if process.poll() is None:
                continue
            if role != "work" or not self.is_supervised:
                raise Failure(f"{self.name}: the process to {role} in {region} has exited")
            self.exits += 1
            self.kill(role, region)
            self.start(role, region)

    def wait(self, what: str, is_done: Callable[[], bool], step: Callable[[], None] = lambda: time.sleep(0.1)) -> None:
        deadline = time.monotonic() + PATIENCE
        while not is_done():
            self.check_alive()
            if time.monotonic() > deadline:
                raise Failure(f"gave up waiting until {what}")
            step()

    def wait_for_producers(self) -> None:
        def answered():
            return self.events("queued").keys() | self.events("error").keys()

        self.wait("every job is queued", lambda: answered() >= self.submitted.keys())
        if errors := self.events("error"):
            raise Failure(f"these could not be queued: {sorted(errors)}")

    def wait_for_workers(self) -> None:
        self.wait("every job has run", lambda: self.events("ran").keys() >= self.submitted.keys())
