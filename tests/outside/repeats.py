"""Judges where an append meets a trim or a release: when it must be refused, and when it must not."""

import dataclasses
from collections.abc import Iterator

from calls import Call
from clocks import DRIFT
from facts import Facts


class RepeatChecker:
    def __init__(self, facts: Facts) -> None:
        self.facts = facts

    def same_ids(self, call: Call) -> list[int]:
        return [seq for id, _, _ in call.entries for seq in self.facts.by_id[call.tag, id]]

    def is_late_for(self, seq: int, call: Call) -> bool:
        """Whether the call's date forbids it to make this record."""
        return any(0 < call.since <= earlier < seq for earlier in self.same_ids(call))

    def is_within_window(self, seq: int, call: Call) -> bool:
        """Whether a record below `seq` with one of its IDs was still kept a window before the answer."""
        then = dataclasses.replace(call, end=call.end - (1 - DRIFT) * self.facts.window_s)
        return call.outcome != "unknown" and any(
            earlier < seq and not self.facts.may_lose(call.tag, earlier, then)
            for earlier in self.same_ids(call)
        )

    def may_be_outlived(self, seq: int, call: Call) -> bool:
        """A trim may take the call's record before the answer, which then names another call's record."""
        others = (it for it, _ in self.facts.attempts[call.tag, call.entries[0][0]] if it is not call)
        return (
            call.duplicate
            and seq < call.seq
            and self.facts.trims.may_reach(seq, call)
            and any(it.outcome == "unknown" or (not it.error and it.seq >= call.seq) for it in others)
        )

    def check_refusal(self, call: Call) -> Iterator[str]:
        """For `trimmed`, where no erasure explains it."""
        if call.outcome == "not_applied" and not call.retry and not self.same_ids(call):
            yield "a new ID is not called a repeat"
        elif self.is_after_all_losses(call):
            yield "a free ID is accepted"

    def is_after_all_losses(self, call: Call) -> bool:
        """Whether it met no trim and no release, and its IDs were unused or forgotten when it began."""
        facts = self.facts
        point = facts.trims.acknowledged(call)
        if call.seq > point or 0 < call.since < point or not (trim := facts.trims.first_past(point - 1)):
            return False
        releases = hold.attempts(call) if (hold := facts.holds.get(call.tag)) else []
        if not (same_ids := self.same_ids(call)):
            return all(facts.clocks.precedes(it.ended, trim.began) or it.before for it in releases)
        # No tag is new that has lost further records since its forgetting.
        lost = facts.last(call.tag, point - 1)
        return max(same_ids) <= lost and facts.is_forgotten(call.tag, lost, call)
