"""The pauses between a step's calls that must outlast a run. `pause/KEY/N` is the timer of a step's Nth."""

import math
import random

from ._causes import errors_within, failure_of
from ._entries import PAUSE_PREFIX, Entry
from ._errors import RetryAfter
from ._recorder import Recorder
from ._timer import Timer, timer_fields
from ._values import Content

Backoff = tuple[float, float]  # The first pause and the longest, in seconds.

_SHORTEST_SECONDS = 0.01
_MOST_DOUBLINGS = 64


def checked_backoff(backoff: object) -> Backoff:
    match backoff:
        case (int() | float() as first, int() | float() as longest) if 0 < first <= longest < math.inf:
            return first, longest
    raise ValueError(
        f"`backoff` must be the first pause and the longest, in seconds above 0, not {backoff!r}"
    )


class Pauses:
    """Those of one step."""

    def __init__(self, recorder: Recorder, step: str) -> None:
        self._recorder = recorder
        self._history = recorder.history
        self._step = step
        self._timer: Timer | None = None

    def after(self, error: Exception, backoff: Backoff | None) -> dict[str, Content] | None:
        """The record of the next one, if there is any. Workflows that have failed together get different
        pauses, unless the error names one."""
        fields: Content = {"step": self._step, "error": failure_of(error)}
        if asked := [it.seconds for it in errors_within(error) if isinstance(it, RetryAfter)]:
            seconds, fields["asked"] = max(asked), True
        elif backoff:
            count = sum("asked" not in it.fields() for it in self._all())
            seconds = min(backoff[0] * 2 ** min(count, _MOST_DOUBLINGS), backoff[1]) * random.uniform(0.75, 1)
        else:
            return None
        id = f"{PAUSE_PREFIX}{self._history.key_of(self._step)[:16]}/{len(self._all()) + 1}"
        return {id: timer_fields(math.ceil(max(seconds, _SHORTEST_SECONDS) * 1000)) | fields}

    def current(self) -> Timer | None:
        """An operator's retry ends it."""
        if not (pauses := self._all()) or pauses[-1].seq < self._history.retried_at:
            return None
        if not self._timer or self._timer.id != pauses[-1].id:
            self._timer = Timer(self._recorder, pauses[-1].id)
        return None if self._timer.position() else self._timer

    def failure(self) -> Content:
        """What a suspension says of the last."""
        pauses = self._all()
        return {
            "error": pauses[-1].text("error"),
            "step": self._step.removeprefix("step/"),
            "attempt": len(pauses),
        }

    def _all(self) -> list[Entry]:
        return self._history.pauses.get(self._step, [])
