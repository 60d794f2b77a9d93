"""Fixed deposits: accounts that are held, and wait for longer than the log keeps its records."""

import dataclasses
import random
from collections.abc import Callable

from calls import DEPOSITS, Call, Entry
from clocks import now

EACH_TELLER = 6


@dataclasses.dataclass
class Deposit:
    tag: str
    opens_at: float
    closes_at: float
    activity: float  # The chance that a visit changes it.
    records: list[Call] = dataclasses.field(default_factory=list)  # The acknowledged appends.
    pending: Call | None = None  # The next change, which is repeated until it is answered.
    held: bool = False
    closed: bool = False


class Deposits:
    """One teller's. Nobody else writes them."""

    def __init__(
        self,
        name: str,
        keep_s: float,
        draws: random.Random,
        do: Callable[[Call], object],
        entry: Callable[[list[str]], Entry],
    ) -> None:
        self.name, self.keep_s, self.random, self.do, self.entry = name, keep_s, draws, do, entry
        self.count = 0
        self.deposits = [self.new() for _ in range(EACH_TELLER)]

    def new(self) -> Deposit:
        """Some have records before their hold, and trims may take those first."""
        self.count += 1
        opens_at = now() + self.random.choice([0, 0, self.random.uniform(0, 1.5 * self.keep_s)])
        closes_at = opens_at + self.random.uniform(0, 4 * self.keep_s)
        return Deposit(
            f"{DEPOSITS}{self.name}/{self.count}", opens_at, closes_at, self.random.choice([0.03, 0.03, 0.5])
        )

    def visit(self) -> None:
        index = self.random.randrange(EACH_TELLER)
        deposit = self.deposits[index]
        if deposit.closed and now() > deposit.closes_at + 1.5 * self.keep_s:
            deposit = self.deposits[index] = self.new()
        deposit.pending = deposit.pending or self.next_change(deposit)
        if deposit.pending:
            self.change(deposit, dataclasses.replace(deposit.pending))
        self.look(deposit)

    def next_change(self, deposit: Deposit) -> Call | None:
        tag, records = deposit.tag, deposit.records
        if deposit.closed:
            return None
        if not deposit.held and now() > deposit.opens_at:
            return Call("append", tag, [self.entry([])], hold=True)
        if deposit.held and now() > deposit.closes_at:
            return self.random.choice(
                [Call("release", tag), Call("append", tag, [self.entry([])], release=True)]
            )
        if records and self.random.random() > deposit.activity:
            return None
        changes = [Call("append", tag, [self.entry([])]), Call("append", f"{tag}/payer", [self.entry([tag])])]
        if deposit.held:
            changes.append(Call("append", tag, [self.entry([])], records[-1].seq))
            changes.append(Call("release", tag, before=self.random.choice(records).seq))
        return self.random.choice(changes)

    def change(self, deposit: Deposit, call: Call) -> None:
        self.do(call)
        if call.error:
            return
        deposit.pending = None
        deposit.held |= call.hold
        deposit.closed = call.release or (call.kind == "release" and not call.before)
        if call.kind == "append":
            deposit.records.append(call)

    def look(self, deposit: Deposit) -> None:
        tag = deposit.tag
        choices = [Call("read", tag), Call("latest", tag), Call("read", tag, limit=2, backward=True)]
        if own := [call for call in deposit.records if call.tag == tag]:
            old = self.random.choice(own)
            choices.append(Call("by_id", tag, id=old.entries[0][0]))
            # It makes no record, even once its ID is gone.
            choices.append(Call("append", tag, old.entries, if_last=1))
        self.do(call := self.random.choice(choices))
        if call.kind == "read" and call.error == "trimmed":
            self.do(Call("read", tag, after=call.seq - 1))
