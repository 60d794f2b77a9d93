"""What the evidence says of one held tag. Its owner holds it once, and adds nothing after the release."""

import dataclasses
from typing import Protocol

from calls import Call
from clocks import Clocks


class TrimFacts(Protocol):
    def acknowledged(self, call: Call) -> int: ...
    def may_reach(self, seq: int, call: Call | None) -> bool: ...
    def may_come_between(self, seq: int, later: int) -> bool: ...


@dataclasses.dataclass
class Hold:
    clocks: Clocks
    trims: TrimFacts
    seq: int  # Of the record that asked for it.
    last: int  # The tag's last record.
    end: int  # Where a release stands. Only its own retry, after a trim has passed this, adds a later record.
    calls: list[Call]  # All attempts to hold, to release and to give up.

    def attempts(self, before: Call | None) -> list[Call]:
        """The releases and give-ups that can have taken effect when the call ended, or ever."""
        return [
            it
            for it in self.calls
            if not it.hold
            and it.outcome != "not_applied"
            and not (before and self.clocks.precedes(before.ended, it.began))
        ]

    def may_have_ended(self, call: Call | None) -> bool:
        return any(not it.before for it in self.attempts(call)) and self.trims.may_reach(self.end, call)

    def may_miss(self, seq: int) -> bool:
        """Whether a trim can have taken the record before the hold was ordered."""
        return seq < self.seq and self.trims.may_come_between(seq, self.seq)

    def surely_keeps(self, seq: int, call: Call | None) -> bool:
        given_up = any(seq < it.before for it in self.attempts(call))
        return not (self.may_miss(seq) or given_up or self.may_have_ended(call))

    def may_keep(self, seq: int, call: Call) -> bool:
        """For a record that a trim had passed when the call began."""
        if all(seq < self.trims.acknowledged(it) for it in self.calls if it.hold):
            return False
        done = [
            it for it in self.attempts(call) if not it.error and self.clocks.precedes(it.ended, call.began)
        ]
        ended = any(not it.before for it in done) and self.end < self.trims.acknowledged(call)
        return not ended and not any(seq < it.before for it in done)

    def may_outlast(self, before: int) -> bool:
        """Whether it can still have held its tag when the trim point got there."""
        ends = [it for it in self.attempts(None) if not it.error and not it.before]
        return all(self.trims.may_reach(before - 1, it) for it in ends)
