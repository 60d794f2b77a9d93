"""The time by which a session's timeouts go."""

# An alarm that rings no later than this is on time.
SLACK_SECONDS = 0.01


class Clock:
    """While the event loop is blocked or the process is frozen, nothing is sent or read, and that says
    nothing about the cluster. So `now` stands still from when an alarm is overdue until it has rung."""

    __slots__ = ("_stalled", "now", "real")

    def __init__(self) -> None:
        self.now = 0.0
        self.real = 0.0
        self._stalled = 0.0

    def set(self, real: float, alarm: float) -> None:
        now = real - self._stalled
        if now > alarm + SLACK_SECONDS:
            now = max(alarm + SLACK_SECONDS, self.now)
            self._stalled = real - now
        self.now, self.real = now, real

    def real_time_of(self, time: float) -> float:
        return time + self._stalled

    def halfway_to(self, deadline: float) -> float:
        """A stall shows only from the alarm on. With the alarm here, half of what is left survives it."""
        return min(deadline, max((self.now + deadline) / 2, self.now + SLACK_SECONDS))
