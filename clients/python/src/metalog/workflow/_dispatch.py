"""What a run knows of the cluster's call that began it. docs/protocol/dispatcher.md describes the call."""

import time


class Dispatch:
    def __init__(self, log_time: float, timeout_ms: float, overlap_ms: float, seen: int | None) -> None:
        self._seen = seen
        self._timeout_ms = timeout_ms
        self._overlap_ms = overlap_ms
        self._log_time = log_time
        self._began = time.monotonic()
        # Past the call's timeout the cluster would start a twin. Half is left for the steps under way.
        self._late_at = self._began + timeout_ms / 2000
        self.has_called_steps = False
        self.open_calls = 0  # Of steps' functions. One that was cut short may yet have its effect.
        self.opened_at = 0  # The history's last record, at the run's first read.

    def estimate(self, log_time: float) -> float:
        """The monotonic time at which the dispatcher expects the log to reach this time."""
        return self._began + (log_time - self._log_time) / 1000

    def may_precede(self, seq: int) -> bool:
        """Whether the call may be older than this record. It may have been delayed, or repeated."""
        return self._seen is not None and seq > self._seen

    def may_overlap(self, since: float, has_unknown_run: bool) -> bool:
        """Whether another run may be going on. A step that hangs would renew that for ever, so it holds only
        for two timeouts after this time of the log."""
        elapsed_ms = self.elapsed_ms()
        is_alone = not has_unknown_run and self._overlap_ms <= elapsed_ms < self._timeout_ms
        return not is_alone and self._log_time + elapsed_ms < since + 2 * self._timeout_ms

    def elapsed_ms(self) -> float:
        return (time.monotonic() - self._began) * 1000

    def has_timed_out(self) -> bool:
        return time.monotonic() >= self._began + self._timeout_ms / 1000

    def is_late(self) -> bool:
        return time.monotonic() >= self._late_at
