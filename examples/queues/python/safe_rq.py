"""An RQ worker that loses no job at a warm shutdown."""

from typing import Any

import rq  # type: ignore[import-not-found]

# An idle worker notices within this time that it is to stop.
LISTEN_SECONDS = 5


class SafeWorker(rq.Worker):  # type: ignore[misc]
    """Stops only between jobs. RQ's own counts as idle for three writes after its pop, and then exits at once."""

    def _shutdown(self) -> None:
        self._stop_requested = True

    def dequeue_job_and_maintain_ttl(self, timeout: int | None, max_idle_time: int | None = None) -> Any:
        # These give up by themselves.
        if timeout is None or max_idle_time is not None:
            return super().dequeue_job_and_maintain_ttl(timeout, max_idle_time)
        while not self._stop_requested:
            if taken := super().dequeue_job_and_maintain_ttl(timeout, LISTEN_SECONDS):
                return taken
        return None
