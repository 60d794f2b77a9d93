"""What a replay takes for granted, though a run of other code or of an earlier release may not have.

Such a run leaves records that this one doesn't reach. The round is then replayed without those beliefs, the
newest first, until the whole history fits. A replay that doesn't fit has no effect.
"""

from ._errors import HistoryMismatch

# Before a patch's ID: the code that went on without asking for it took the old path. But it may have had
# only the new one, before the call was added or after it was deleted.
OLD_PATH = "old path of "
# The code still waits as the last run did. A deploy is free to change that.
SAME_WAIT = "same wait"

_MAX_REPLAYS_OF_A_KIND = 32


class OtherWait(HistoryMismatch):
    """Only the last suspension doesn't fit. That can tell a patch's paths apart, but stops no workflow."""


class LedOn(HistoryMismatch):
    """The end of the sleep with this ID was only tried, and has led to what no cancel stops."""


class Beliefs:
    """Those of one round."""

    def __init__(self) -> None:
        self.sleeps_that_lead_on: set[str] = set()  # Under the present doubts.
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

    def trust_patches(self) -> None:
        """The code has failed short of the history's end. That another answer avoids this proves nothing."""
        self._held = {it: None for it in self._held if not it.startswith(("patch/", OLD_PATH))}

    def revise(self, mismatch: HistoryMismatch) -> None:
        """Prepares the next replay. If none is left, it raises the first one's mismatch."""
        if isinstance(mismatch, LedOn):
            self._held.clear()
            return self.sleeps_that_lead_on.add(str(mismatch))
        self.sleeps_that_lead_on.clear()
        tried, is_only_wait = self._doubts[self._replays], isinstance(mismatch, OtherWait)
        if not (is_only_wait or _new_paths(tried)):
            self._mismatch = self._mismatch or mismatch
        for name in reversed(self._held):
            if not is_only_wait or name == SAME_WAIT or name.startswith(OLD_PATH):
                self._add(tried | {name})
        self._held.clear()
        self._replays += 1
        if self._replays == len(self._doubts):
            raise self._mismatch or mismatch
        # As few patches as possible change their answer, and only for a path that fits the wait too.
        untried = self._doubts[self._replays :]
        self._doubts[self._replays :] = sorted(untried, key=lambda it: (SAME_WAIT in it, _new_paths(it)))

    def _add(self, doubts: frozenset[str]) -> None:
        alike = [it for it in self._doubts if _kind_of(it) == _kind_of(doubts)]
        if doubts not in alike and len(alike) < _MAX_REPLAYS_OF_A_KIND:
            self._doubts.append(doubts)


def _new_paths(doubts: frozenset[str]) -> int:
    return sum(it.startswith(OLD_PATH) for it in doubts)


def _kind_of(doubts: frozenset[str]) -> tuple[bool, bool]:
    return SAME_WAIT in doubts, _new_paths(doubts) > 0
