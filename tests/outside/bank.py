"""The workload: tellers move money between busy accounts, and come back to ones that trims have reached."""

import collections
import dataclasses
import random
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import metalog
from calls import DEPOSITS, OPENING_BALANCE, PREFIX, REFUSALS, TOMBSTONE_ID, Call, Entry, as_row, gain, save
from clocks import now
from deposits import Deposits
from ways import Access, Engine

ACCOUNTS = 40
GENERATION_S = 2  # Busy accounts are replaced this often.
# These get records now and then, so some are wholly trimmed between two, and some only partly.
DORMANT = [f"{PREFIX}dormant/é +&%/{number}" for number in range(150)]


@dataclasses.dataclass
class Site:
    """One recorder. Files in its folder tell it when to stop."""

    name: str
    folder: Path
    access: Access
    seed: int
    keep_s: float
    rest_s: float
    window_s: float

    def reached(self, stage: str) -> bool:
        return (self.folder / stage).exists()

    def engines(self) -> list[Engine]:
        return [Engine(self.access, index, self.name) for index in range(len(self.access.endpoints))]

    def save_calls(self, name: str, calls: list[Call]) -> None:
        save(self.folder / f"{name}.calls", list(map(as_row, calls)))


class Teller:
    """With one engine it keeps trying that, cut off or not. With several it prefers those that answer."""

    def __init__(self, site: Site, name: str, engines: list[Engine]) -> None:
        self.site, self.name, self.engines = site, name, engines
        self.random = random.Random(f"{site.seed}/{name}")
        self.calls: list[Call] = []
        self.recent: collections.deque[Call] = collections.deque(maxlen=50)
        self.old: collections.deque[Call] = collections.deque(maxlen=200)
        self.refused_at: dict[Engine, float] = {}
        self.slow_reads: collections.deque[tuple[Call, Iterator[None]]] = collections.deque()
        self.twins = ThreadPoolExecutor(2)
        self.known = self.trimmed_before = self.ids = 0

    def run(self) -> None:
        deposits = Deposits(self.name, self.site.keep_s, self.random, self.do, self.entry)
        tasks: dict[Callable[[], None], float] = {
            self.transfer: 10,
            self.announce: 1,
            self.resend: 2,
            self.look: 4,
            self.look_back: 2,
            self.read_slowly: 0.5,
            self.scan: 2,
            self.scan_some: 1,
            self.revisit: 8,
            deposits.visit: 4,
            self.misbehave: 0.2,
        }
        while not self.site.reached("closed"):
            self.random.choices(list(tasks), list(tasks.values()))[0]()
            if len(self.engines) == 1 and self.calls and self.calls[-1].error in REFUSALS:
                self.read_prefix()
            time.sleep(self.site.rest_s)
            if len(self.calls) > 1000:
                self.site.save_calls(self.name, self.calls)
                self.calls = []
        self.site.save_calls(self.name, self.calls)

    def do(self, call: Call) -> list[metalog.Record]:
        answering = [engine for engine in self.engines if self.refused_at.get(engine, 0) < now() - 2]
        engine = self.random.choice(answering or self.engines)
        ways = ["once"] * 2 + ["http"] * (len(call.entries) < 2)
        way = self.random.choice(ways + ["sdk"] * 2 * (len(self.engines) > 1 and not call.deserves))
        if call.since:
            way = "http"
        call.dated = self.random.random() < 0.5
        # The shortest leaves appends in doubt even on a calm cluster.
        call.timeout = 5 if way == "sdk" else self.random.choices([0.002, 0.3, 2.0], [1, 90, 9])[0]
        records = engine.perform(call, way)
        self.calls.append(call)
        self.known = max(self.known, call.position)
        if call.error == "trimmed" and not (call.tag or "").startswith(DEPOSITS):
            self.trimmed_before = call.seq
        if call.error in REFUSALS and call.timeout > 0.1:
            self.refused_at[engine] = now()
            time.sleep(0.02)
        return records

    def account(self, age_s: float = 0) -> str:
        # The wall clock only makes the machines pick the same accounts.
        return f"{PREFIX}{int((time.time() - age_s) // GENERATION_S)}/{self.random.randrange(ACCOUNTS)}"

    def entry(self, also: list[str], amount: int = 0) -> Entry:
        self.ids += 1
        [padding] = self.random.choices([0, 100, 5000, 300_000], [1000, 1000, 40, 0.3])
        return f"{self.name}/{self.ids}", also, f"{amount} " + "x" * padding

    def append(self, tag: str, entries: list[Entry], if_last: int | None) -> None:
        """Sometimes twice at once. Then it looks for the record, mostly through another engine."""
        call = Call("append", tag, entries, if_last)
        if self.random.random() < 0.25:
            list(self.twins.map(self.do, [call, dataclasses.replace(call)]))
        else:
            self.do(call)
        self.recent.append(call)
        if len(entries) == 1 and (not self.old or call.start > self.old[-1].start + 0.5):
            self.old.append(call)
        self.do(Call("latest", self.random.choice([tag, *entries[-1][1]])))

    def transfer(self) -> None:
        """Pays from what the account's history shows, on condition that the history is still whole."""
        read = Call("read", source := self.account())
        history = self.do(read)
        targets = [it for _ in range(self.random.choice([1, 1, 1, 4])) if (it := self.account()) != source]
        if read.error or read.more or not targets:
            return
        balance = OPENING_BALANCE + sum(gain(source, record) for record in history)
        amount = self.random.randint(0, max(balance, 0)) // len(targets)
        self.append(source, [self.entry([it], amount) for it in targets], history[-1].seq if history else 0)

    def announce(self) -> None:
        """No condition, and up to the most tags that a record may have."""
        tag, *also = {self.account(): 0 for _ in range(self.random.choice([1, 1, 1, 3, 3, 70]))}
        self.append(tag, [self.entry(also[:31])], None)

    def resend(self) -> None:
        """An append again, with the same or other content, at times after its record is trimmed."""
        if not self.old:
            return
        first = self.random.choice(self.old if self.random.random() < 0.1 else self.recent)
        id, also, data = first.entries[0]
        changed = [[(id, also, data + "!")], [(id, also[1:], data)], [(id, also[::-1], data)]]
        change = len(first.entries) == 1 and self.random.random() < 0.4
        entries = self.random.choice(changed) if change else first.entries
        # With its old date it is a late attempt of the same call.
        self.do(Call("append", first.tag, entries, first.if_last, since=self.random.choice([0, first.since])))
        self.do(Call("by_id", self.random.choice([first.tag, first.tag, *also[:1]]), id=id))

    def page_through(self, call: Call) -> None:
        for _ in range(4):
            self.do(call)
            if call.error or not call.more or not call.limit:
                return
            after, upto = (call.after, call.next) if call.backward else (call.next, call.snapshot)
            kept = ("limit", "backward", "prefix", "share", "batches")
            call = Call("read", call.tag, after=after, upto=upto, **{it: getattr(call, it) for it in kept})

    def look(self) -> None:
        """Pages through one snapshot of an account, or follows it."""
        tag, limit = self.account(), self.random.choice([0, 1, 7, 1000])
        if self.random.random() < 0.8:
            self.page_through(Call("read", tag, limit=limit, backward=self.random.random() < 0.5))
            return
        after = self.random.choice([0, self.known])
        for _ in range(3):
            self.do(call := Call("read", tag, after=after, limit=limit, wait=0.04))
            after = max(after, call.next)

    def read_slowly(self) -> None:
        """Begins to read an account, and ends another's reading once the trims have had time to pass it."""
        if self.slow_reads and now() > self.slow_reads[0][0].start + self.site.keep_s + 5:
            call, rest = self.slow_reads.popleft()
            next(rest, None)
            self.calls.append(call)
        elif len(self.engines) > 1 and len(self.slow_reads) < 20:
            call = Call("records", self.account(), limit=1, backward=self.random.random() < 0.5)
            next(rest := self.random.choice(self.engines).read_slowly(call), None)
            self.slow_reads.append((call, rest))

    def look_back(self) -> None:
        """The ordered prefix, which a cut-off engine may serve, and positions just past it."""
        upto = max(1, self.known + self.random.choice([0, 0, -30, -3000, 50, 10**9]))
        tag = self.account(self.random.choice([0, GENERATION_S]))
        choices = [
            Call("read", tag, upto=upto),
            Call("read", tag, after=upto),
            Call("latest", tag, upto=upto),
            Call("by_seq", after=upto - 1, upto=upto),
        ]
        self.do(self.random.choice(choices))

    def read_prefix(self) -> None:
        """An engine that refuses may be missing trims, and be asking replicas that know of them."""
        for _ in range(5):
            tag = self.account(self.site.keep_s + self.random.uniform(2, 10))
            tag = self.random.choice([tag, tag, self.random.choice(DORMANT)])
            # The first answer may change what the engine has cached.
            for kind in ("read", "read", "latest"):
                self.do(Call(kind, tag, upto=max(1, self.known)))
            if self.calls[-1].error in REFUSALS:
                return

    def scan(self) -> None:
        """The whole log: its end, its first kept records, or anywhere."""
        self.do(Call(self.random.choice(["tail", "latest"])))
        near = [self.known - 10, self.trimmed_before - 1, self.random.randint(0, self.known)]
        after = max(0, self.random.choice(near))
        self.page_through(Call("read", after=after, limit=8, backward=self.random.random() < 0.3))

    def scan_some(self) -> None:
        """The newest records that have a prefix, or the first kept ones, in one share or in each."""
        count, backward = self.random.choice([1, 2, 3]), self.random.random() < 0.3
        after = max(0, self.random.choice([self.known - 500, self.known - 500, self.trimmed_before - 1]))
        call = Call(
            "read", after=after, upto=self.random.choice([None, max(1, min(self.known, after + 500))])
        )
        call.prefix = self.random.choice([PREFIX, PREFIX, DEPOSITS, self.account()])
        call.limit, call.backward, call.batches = self.random.choice([5, 100]), backward, not backward
        for index in range(count):
            self.page_through(dataclasses.replace(call, share=(index, count)))

    def is_awake(self, number: int) -> bool:
        period_s = self.site.keep_s * (0.4 + 2 * number / len(DORMANT))
        return (time.time() + 7 * number) % period_s < 0.5

    def revisit(self) -> None:
        """An account that trims have reached must look new if it was forgotten, and only then."""
        numbers = self.random.sample(range(len(DORMANT)), 3)
        if awake := [DORMANT[number] for number in numbers if self.is_awake(number)]:
            self.wake(awake[0])
            return
        tag = self.random.choice(
            [DORMANT[numbers[0]], self.account(self.site.keep_s + self.random.uniform(-1, 9))]
        )
        after = self.random.choice([0, 0, 0, max(0, self.trimmed_before - 1)])
        choices = [
            Call("read", tag, after=after),
            Call("read", tag, after=after, limit=self.random.choice([1, 3, 1000]), backward=True),
            Call("read", tag, upto=max(1, self.known)),
            Call("latest", tag),
            Call("append", tag, [self.entry([])], if_last=self.random.choice([0, 1, 1])),
        ]
        self.do(self.random.choices(choices, [8, 2, 1, 2, 1])[0])

    def wake(self, tag: str) -> None:
        """Continues a history: by its last number as a conflict tells it, blindly, or as a further tag."""
        style = self.random.choice(["condition", "blind", "further"])
        if style == "condition":
            self.do(probe := Call("append", tag, [self.entry([])], if_last=0))
            if probe.error == "conflict":
                self.append(tag, [self.entry([])], probe.seq)
        elif style == "blind":
            self.append(tag, [self.entry([])], None)
        else:
            self.append(self.account(), [self.entry([tag])], None)

    def misbehave(self) -> None:
        """A bad request must get its error and leave no record."""
        error = self.random.choice(list(self.site.access.tokens()))
        also = [] if error else DORMANT[:32]
        self.do(Call("append", self.account(), [self.entry(also)], deserves=error or "too_large"))
        self.do(Call("append", self.account(), [(TOMBSTONE_ID, [], "")], deserves="invalid"))
        if error:
            self.do(Call("read", self.random.choice([None, self.account()]), limit=1, deserves=error))


def serve(site: Site, process: int, processes: int) -> None:
    """Six tellers that roam, and this process's share of those that stay with one engine each."""
    engines = site.engines()
    choices = [engines] * 6 + [[engine] for engine in engines[process::processes]]
    tellers = [Teller(site, f"{site.name}.{process}.{index}", it) for index, it in enumerate(choices)]
    with ThreadPoolExecutor(len(tellers)) as pool:
        list(pool.map(Teller.run, tellers))
