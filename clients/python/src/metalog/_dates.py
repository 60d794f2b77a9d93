"""An append's date: the newest trim point that its client knew.

By that the cluster refuses an attempt which is so late that the ID of the call's record may be gone.
"""

import math

# A call that is older may have had a record with its ID at its start, so it gets no new date.
REDATING_SECONDS = 10
# An append first asks for a date, unless an answer has brought the trim point within this time.
_LIFETIME_SECONDS = 1


class Dates:
    """All of a client's threads share one. A race between them only makes a date too early."""

    def __init__(self) -> None:
        self.trimmed_before = 1
        self.fresh_until = -math.inf

    def renew(self, trimmed_before: int, now: float) -> None:
        """From an answer that needed the quorum. After a restore it may be lower than the last."""
        self.trimmed_before = trimmed_before
        self.fresh_until = now + _LIFETIME_SECONDS
