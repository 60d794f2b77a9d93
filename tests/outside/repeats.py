"""Judges where an append meets a trim or a release: when it must be refused, and when it must not."""

from collections.abc import Iterator

from calls import Call
from facts import Facts


class RepeatChecker:
    def __init__(self, facts: Facts) -> None:
        self.facts = facts

    def same_ids(self, call: Call) -> list[int]:
        return [seq for id, _, _ in call.entries for seq in self.facts.by_id[call.tag, id]]

    def is_late_for(self, seq: int, call: Call) -> bool:
        """Whether the call's date forbids it to make this record."""
        return any(0 < call.since <= earlier < seq for earlier in self.same_ids(call))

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
            yield "a trim frees its IDs"

    def is_after_all_losses(self, call: Call) -> bool:
        """Whether it met no trim and no release, and a trim had freed its IDs before it began."""
        facts = self.facts
        point = facts.trims.acknowledged(call)
        if call.seq > point or 0 < call.since < point or not (trim := facts.trims.first_past(point - 1)):
            return False
        same_ids = [seq for seq in self.same_ids(call) if seq <= facts.floor(call)]
        releases = hold.attempts(call) if (hold := facts.holds.get(call.tag)) else []
        before_trim = [it for it in releases if facts.clocks.precedes(it.ended, trim.began)]
        given_up = max((it.before for it in before_trim if not it.error), default=0)
        # A later release with `before` can take only what earlier ones have left.
        harmless = [it for it in releases if it.before and all(seq < given_up for seq in same_ids)]
        return all(it in before_trim or it in harmless for it in releases) and all(
            facts.has_lost(call.tag, seq, call) for seq in same_ids
        )
