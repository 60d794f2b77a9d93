"""What a replay takes for granted, though a run of older code or of an earlier release may not have.

Such a run leaves records that this one doesn't reach. The round is then replayed without those beliefs, the
newest first, until the whole history fits. A replay that doesn't fit has no effect.
"""

from ._errors import HistoryMismatch

_MAX_REPLAYS = 32


class Beliefs:
    """Those of one round."""

    def __init__(self) -> None:
        self._held: dict[str, None] = {}
        self._doubts: list[frozenset[str]] = [frozenset()]  # For each replay, in order.
        self._replays = 0
        self._mismatch: HistoryMismatch | None = None

    def hold(self, name: str) -> bool:
        """False if this replay is to do without it."""
        if name in self._doubts[self._replays]:
            return False
        self._held[name] = None
        return True

    def revise(self, mismatch: HistoryMismatch) -> None:
        """Prepares the next replay. If none is left, it raises the first one's mismatch."""
        self._mismatch = self._mismatch or mismatch
        for name in reversed(self._held):
            if (doubts := self._doubts[self._replays] | {name}) not in self._doubts:
                self._doubts.append(doubts)
        self._held.clear()
        self._replays += 1
        if self._replays == min(len(self._doubts), _MAX_REPLAYS):
            raise self._mismatch
