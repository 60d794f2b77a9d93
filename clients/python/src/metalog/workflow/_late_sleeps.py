"""A plain sleep that runs out while the interruption waits for a step may pace that step, or be its deadline.

So its end is tried. If an operation follows at once that the interruption wouldn't stop, the sleep was on the
way to that, and must be interrupted as if no step were unfinished. Nothing of that turn begins, the workflow
is given nothing more, and the round is replayed.
"""

from collections.abc import Collection

from ._beliefs import LedOn
from ._interruption import Interruption
from ._operations import Operation, Recorded, Sleep
from ._recorder import Recorder
from ._steps import Step

# Each costs every run a replay. After so many, no further sleep of the round is tried.
_MOST_THAT_LEAD_ON = 32


class LateSleeps:
    def __init__(
        self, recorder: Recorder, interruption: Interruption, pending: Collection[Operation]
    ) -> None:
        self._beliefs = recorder.beliefs
        self._interruption = interruption
        self._pending = pending
        self._interrupted = 0  # Of those that have led on in an earlier replay.
        self._ending: Operation | None = None
        self._tried: Operation | None = None  # Its end has begun this turn.
        self._followers: list[Operation] = []  # They have begun in that turn.
        self._led_on: LedOn | None = None

    def ends(self, operation: Operation, seq: int) -> bool:
        """For a wait that the interruption would stop, and that has ended just before this record."""
        if not isinstance(operation, Sleep) or operation.cancellable or operation.chain.has_slept_enough():
            return False
        if self._interrupted == _MOST_THAT_LEAD_ON or not self._is_beside_work(operation, seq):
            return False
        if operation.id in self._beliefs.sleeps_that_lead_on:
            self._interrupted += 1
            self._beliefs.hold("sleeps are tried")
            return False
        self._ending = operation
        return True

    def note_given(self, operation: Operation) -> None:
        self._tried, self._followers = operation if operation is self._ending else None, []

    def is_trying(self) -> bool:
        return self._tried is not None

    def note_begun(self, operation: Operation | None) -> list[Operation]:
        """If it makes a sleep lead on, this gives the others that have followed that. None stands for a
        patch that the history has gone on without, perhaps only because it lacks that end."""
        if not self._tried or self._led_on:
            return []
        if operation and self._would_be_stopped(operation):
            self._followers.append(operation)
        elif self._beliefs.hold("sleeps are tried"):
            self._led_on = LedOn(self._tried.id)
            return self._followers
        return []

    def withholds(self, operation: Operation) -> bool:
        """Whether its outcome is to be kept from a replay that has been taken back."""
        return self._led_on is not None and not operation.in_step

    def have_led_on(self) -> bool:
        """True while this run's calls are under way, which a replay would repeat. Then it raises."""
        if self._led_on and not any(
            isinstance(it, Step) and it.is_under_way() and not it.position() for it in self._pending
        ):
            raise self._led_on
        return self._led_on is not None

    def check(self) -> None:
        if self._led_on:
            raise self._led_on

    def _would_be_stopped(self, operation: Operation) -> bool:
        """A wait isn't if its signal has preceded the cancel."""
        if isinstance(operation, Recorded):
            return bool(operation.cancellable)
        position = operation.position()
        is_in_time = position and not self._interruption.is_due_before(position)
        return operation.cancellable is not False and not is_in_time

    def _is_beside_work(self, sleep: Sleep, seq: int) -> bool:
        """A step that is still to be made counts too, since a run's end, a crash or a limit can put its claim
        off. Release 0.5.0 didn't count it, and 0.6.0 not always for a sleep that preceded the cancel."""
        work = [it for it in self._pending if isinstance(it, Recorded) and not it.is_stopped]
        if any(isinstance(it, Step) and it.claims.count_before(seq) for it in work):
            return True
        return (
            any(it.is_exposed and not self._is_to_be_stopped(it, seq) for it in work)
            and sleep.ends_before_claims()
            and self._beliefs.hold(
                f"{'late' if sleep.follows_cancel() else 'early'} sleeps end before claims"
            )
        )

    def _is_to_be_stopped(self, work: Recorded, seq: int) -> bool:
        """As things stood before that record. Until the steps are stopped, only a first one has a stop
        without a mark."""
        if not isinstance(work, Step) or work.cancellable is not None:
            return bool(work.cancellable)
        stop = self._interruption.stop()
        return stop.seq < seq if stop else work.claims.is_stopped()
