"""What the Python libraries' features_*.py share. Each is the workers' program and, run by itself, their client."""

import os
import signal
import subprocess
import sys
import time
import traceback
from pathlib import Path

URL = os.environ["REDIS_URL"]
WORKER_URL = os.environ["WORKER_URL"]
BACKLOG = 10_000
# Only turns a hang into a failure.
PATIENCE = 120

_features = []


def feature(function):
    _features.append(function)
    return function


def until(is_done):
    while not is_done():
        time.sleep(0.2)


def _give_up(*_):
    raise TimeoutError("gave up waiting")


def try_all(*commands):
    """Starts these programs of the library in the workers' region, tries each feature, and exits."""
    programs = [
        subprocess.Popen(
            [Path(sys.executable).with_name(command.split()[0]), *command.split()[1:]],
            env=os.environ | {"REDIS_URL": WORKER_URL},
            stdout=sys.stderr,
            start_new_session=True,
        )
        for command in commands
    ]
    signal.signal(signal.SIGALRM, _give_up)
    failures = 0
    try:
        for function in _features:
            name = function.__name__.replace("_", " ")
            signal.alarm(PATIENCE)
            try:
                function()
                print("ok", name, flush=True)
            except Exception as error:
                traceback.print_exc()
                print(f"FAILED {name}: {error!r:.300}", flush=True)
                failures += 1
    finally:
        for program in programs:
            os.killpg(program.pid, signal.SIGKILL)
    os._exit(min(failures, 1))
