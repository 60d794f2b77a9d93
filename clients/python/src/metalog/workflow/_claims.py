"""A run records that it is about to call a step's function, so that no other run has to guess.

`call/KEY/N` is a step's Nth claim. It names a run, or else stops the step. Twins that want the same number
can't both have it. `called/KEY/N` closes it: that run's call has failed, and is no longer under way. It may
still have had its effect, so every claim binds the code until the step has an outcome.
"""

from collections.abc import Sequence

from ._causes import failure_of
from ._entries import CALL_PREFIX, PLACED_PREFIX, Claim, Entry
from ._recorder import Place, Recorder
from ._renewals import Renewals
from ._timer import Timer, timer_fields
from ._values import Content, encode

# A step that keeps failing must not keep growing its history. So this claim stays open, for all later runs.
# A pause grows the history anyway, so the claim that follows one is `unshared`.
_SHARED_CLAIM = 8
_OWN_RUNS_TIMEOUT_MS = 60_000
_UNCALLED = {"error": "its lent place had expired, so it wasn't called", "uncalled": True}


class Claims:
    """Those of one step. With `attempts`, each call has its own, and otherwise each time the step begins."""

    def __init__(self, recorder: Recorder, step: str, attempts: int | None) -> None:
        self.run = recorder.new_caller()  # An earlier try's calls are like a twin's.
        self.may_be_incomplete = False  # An earlier release may have called the step without one.
        self.has_undo = False
        self._recorder = recorder
        self._history = recorder.history
        self._step = step
        self._attempts = attempts
        self._timer: Timer | None = None
        self._quiet: Timer | None = None
        self._step_key = ""

    def step_key(self) -> str:
        self._step_key = self._step_key or self._history.step_key(self._step)
        return self._step_key

    def own(self) -> Claim | None:
        """This run's open one."""
        for it in self._all():
            if it.run == self.run and self._is_open(it):
                return it
        return None

    def were_made(self) -> bool:
        return any(it.run for it in self._all())

    def have_failed_before(self) -> bool:
        """In another run."""
        return any(it.run and it.run != self.run and not self._is_open(it) for it in self._all())

    def may_lack_a_call(self) -> bool:
        """For a step without an outcome. If a restart has kept its key, it was in doubt."""
        return self.may_be_incomplete or self._recorder.was_restored() or self._history.inherits(self._step)

    def count_before(self, seq: int) -> int:
        return sum(it.seq < seq for it in self._all())

    def are_timers(self) -> bool:
        return bool(self._attempts) or self.has_undo

    def has_shared(self) -> bool:
        shared = self._shared()
        return bool(shared) and any(self._is_open(it) and not self._history.is_abandoned(it) for it in shared)

    def take(
        self, cancellable: bool | None, within: str | None, is_stopping: bool, place: Place | None
    ) -> str:
        """Queues the next one, and gives its ID."""
        fields: Content = {"step": self._step, "run": self.run}
        fields["patches"] = self._recorder.unrecorded_patches()
        if cancellable is not None:
            fields["cancellable"] = bool(cancellable)
        if within:
            fields |= {"in_step": True, "within": within}
        if place == "given":
            fields |= self._place()
        elif place and self._recorder.dispatch:
            fields["loan"] = self._recorder.dispatch.number
        if is_stopping:
            fields["stopping"] = True
        if len(self._all()) + 1 >= _SHARED_CLAIM and self._has_paused_since(self._all()[-1]):
            fields["unshared"] = True
        if self.are_timers():
            fields |= timer_fields(self.timeout_ms())
        return self._put(fields)

    def mark_place(self) -> bool:
        """A call under the shared claim has none of its own to name its place. True once a record does."""
        dispatch = self._recorder.dispatch
        if not dispatch or dispatch.number is None or dispatch.is_placed:
            return True
        self._recorder.put(id := f"{PLACED_PREFIX}{dispatch.number}", {"run": self.run} | self._place())
        self._recorder.tie_to_place(id, "given")
        return False

    def _place(self) -> Content:
        dispatch = self._recorder.dispatch
        if not dispatch or dispatch.number is None:
            return {}
        dispatch.placing_runs.add(self.run)
        return {"place": dispatch.number}

    async def close(self, error: Exception, pause: dict[str, Content] | None = None) -> None:
        """The pause shares the batch, or a run that ended between the two would call again at once."""
        own = self.own()
        end = {own.end: {"error": failure_of(error)}} if own and own not in self._shared() else {}
        if pause and end:
            await self._recorder.append_now(end | pause)
        # A twin may have taken either ID, which refuses the whole batch.
        await self._recorder.append_now(pause or {})
        await self._recorder.append_now(end)

    def give_up_if_late(self) -> bool:
        """The log's time says whether its claim came while the loan lasted. If not, this queues its end."""
        loans = self._recorder.dispatch and self._recorder.dispatch.loans
        if not (loans and (own := self.own()) and "loan" in own.fields and own.time > loans.until):
            return False
        self._recorder.put(own.end, _UNCALLED)
        return True

    def stop(self, has_called: bool) -> None:
        by_others = any(it.run != self.run for it in self._all()) or self.may_lack_a_call()
        self._put({"step": self._step, "stop": True, "in_doubt": has_called or by_others})

    def is_stopped(self) -> bool:
        claims = self._all()
        return bool(claims) and not claims[-1].run

    def is_in_doubt(self) -> bool:
        """Whether a cancelled step may have had its effect."""
        return not self.is_stopped() or bool(self._all()[-1].fields.get("in_doubt"))

    def may_be_under_way(self, has_called: bool) -> bool:
        """In another run. A step that hangs would renew that for ever, so it holds for two timeouts."""
        if self._history.get(self._quiet_id()) and self.quiet().position():
            return False
        if self.has_shared():
            return True
        if not (calls := [it for it in self._all() if it.run != self.run and self._is_open(it)]):
            return False
        if not (dispatch := self._recorder.dispatch):
            return not has_called
        times = (it.time for it in calls if it is calls[0] or not it.fields.get("stopping"))
        return not dispatch.is_two_timeouts_past(max(times))

    def may_repeat(self) -> bool:
        """Whether a step that is to be stopped may be called, so that an open call can't overtake the stop.
        Not if it has paused, nor under the shared claim, which doesn't show whether there is such a call."""
        last = next((it for it in reversed(self._all()) if not it.fields.get("stopping")), None)
        has_paused = last and self._has_paused_since(last)
        return not (has_paused or self.has_shared() or self._history.get(self._quiet_id()))

    def quiet(self) -> Timer:
        """It outlasts every call that is under way. No run that has read its start begins another."""
        if not self._quiet:
            self._quiet = Timer(self._recorder, self._quiet_id())
            timeout_ms = max([self.timeout_ms(), *(it.fields["ms"] for it in self._counted())])
            self._quiet.start(timeout_ms / 1000, {})
        return self._quiet

    def are_suspect(self) -> bool:
        """Whether the function may be what kills its process, or a neighbour could take its last attempt."""
        if not self._all():
            return False
        count = 1 if self.attempts_left() == 1 else 2
        return sum(map(self._is_open, self._all()[-count:])) == count

    def attempts_left(self) -> int | None:
        if not self._attempts:
            return None
        return max(self._attempts - len(self._counted()) - len(self._failures_of_format_4()), 0)

    def awaited_call(self) -> Timer | None:
        """The timeout of another run's attempt that may yet succeed."""
        if not (calls := [it for it in self._counted() if self._is_open(it)]):
            return None
        timer = self._latest_timer(calls)
        if not self._timer or self._timer.id != timer.id:
            self._timer = timer
        return None if self._timer.position() else self._timer

    def open_call(self, before: int, ended_runs: Sequence[object]) -> Timer | None:
        """The timeout of the last call that may still be under way."""
        if self.has_shared():
            # Calls under it leave no record, but their runs had all begun before this timer.
            return self.quiet()
        calls = [it for it in self._counted() if it.seq < before and it.run not in ended_runs]
        calls = list(filter(self._is_open, calls))
        return self._latest_timer(calls) if calls else None

    def renew(self) -> Renewals | None:
        """Call it as the function is called."""
        own = self.own()
        return Renewals(self._recorder, own) if own else None

    def last_failure(self) -> str:
        ends = [*self._failures_of_format_4(), *(self._history.get(it.end) for it in self._counted())]
        return (ends[-1] and ends[-1].text("error")) or "its run crashed or timed out"

    def timeout_ms(self) -> int:
        dispatch = self._recorder.dispatch
        return dispatch.timeout_ms if dispatch else _OWN_RUNS_TIMEOUT_MS

    def _latest_timer(self, calls: list[Claim]) -> Timer:
        starts: list[Claim | Entry] = [self._history.renewals.get(it.id) or it for it in calls]
        return Timer(self._recorder, max(starts, key=lambda it: it.seq).id)

    def _all(self) -> Sequence[Claim]:
        return self._history.claims_by_step.get(self._step, ())

    def _counted(self) -> list[Claim]:
        return [it for it in self._all() if "ms" in it.fields and not self._is_uncalled(it)]

    def _is_uncalled(self, claim: Claim) -> bool:
        end = self._history.get(claim.end)
        return end is not None and "uncalled" in end.fields()

    def _failures_of_format_4(self) -> Sequence[Entry]:
        return self._history.attempts.get(self._history.key_of(self._step), ())

    def _is_open(self, claim: Claim) -> bool:
        return bool(claim.run) and not self._history.get(claim.end)

    def _shared(self) -> list[Claim]:
        late = () if self._attempts else self._all()[_SHARED_CLAIM - 1 :]
        return [it for it in late if "unshared" not in it.fields]

    def _has_paused_since(self, claim: Claim) -> bool:
        pauses = self._history.pauses.get(self._step)
        return bool(pauses and pauses[-1].seq > claim.seq)

    def _quiet_id(self) -> str:
        return f"quiet/{self.step_key()[:16]}"

    def _put(self, fields: Content) -> str:
        fields |= self._history.format_field()
        fields |= self._history.report_taken()
        id = f"{CALL_PREFIX}{self.step_key()[:16]}/{len(self._all()) + 1}"
        self._recorder.put_known(id, encode(fields), fields)
        return id
