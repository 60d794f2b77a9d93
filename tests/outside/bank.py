"""The workload: tellers move money between accounts, and two auditors read the whole log."""

import array
import collections
import dataclasses
import functools
import pickle
import random
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import metalog
from calls import TIMEOUT_S, Call, Transport, by_http, by_sdk, digest, now, perform

PREFIX = "bank/"
OPENING_BALANCE = 100
ACCOUNTS = 24
# Accounts are replaced this often, and records kept much longer, so that no trim overtakes a call.
GENERATION_S = 5
KEEP_S = 45


@dataclasses.dataclass
class Site:
    folder: Path
    endpoints: list[str]
    urls: list[str]
    began: float

    def reached(self, stage: str) -> bool:
        return (self.folder / stage).exists()

    def save(self, name: str, value: object) -> None:
        (self.folder / name).write_bytes(pickle.dumps(value))


@dataclasses.dataclass
class Archive:
    """One reading of the whole log: the digest of record n at n - 1, and the bank's records in full."""

    digests: "array.array[int]" = dataclasses.field(default_factory=lambda: array.array("I"))
    records: list[metalog.Record] = dataclasses.field(default_factory=list)
    flaws: list[str] = dataclasses.field(default_factory=list)
    time: int = 0

    def add(self, record: metalog.Record) -> None:
        if record.seq != len(self.digests) + 1 or record.time < self.time:
            self.flaws.append(f"{record} follows {len(self.digests)}, of time {self.time}")
        self.time = record.time
        self.digests.append(digest(record))
        if record.tag.startswith(PREFIX):
            self.records.append(record)


def gain(account: str, record: metalog.Record) -> int:
    amount = int(record.data.split()[0])
    return -amount if record.tag == account else amount


class Teller:
    def __init__(self, site: Site, name: str) -> None:
        self.site, self.name = site, name
        self.random = random.Random(name)
        self.calls: list[Call] = []
        self.sent: collections.deque[Call] = collections.deque(maxlen=200)
        self.twins = ThreadPoolExecutor(2)
        self.transports: dict[str, Transport] = {}
        for index, (endpoint, url) in enumerate(zip(site.endpoints, site.urls, strict=True)):
            rotated = site.endpoints[index:] + site.endpoints[:index]
            once = metalog.Client([endpoint], timeout=TIMEOUT_S, retry=False)
            self.transports[f"sdk{index}"] = functools.partial(by_sdk, metalog.Client(rotated, timeout=8))
            self.transports[f"once{index}"] = functools.partial(by_sdk, once)
            self.transports[f"http{index}"] = functools.partial(by_http, url)

    def run(self) -> list[Call]:
        tasks = [self.transfer] * 5 + [self.look] * 4 + [self.resend, self.scan, self.revisit]
        while not self.site.reached("closed"):
            self.random.choice(tasks)()
            time.sleep(0.01)
        return self.calls

    def do(self, call: Call, engine: int | None = None) -> list[metalog.Record]:
        ways = ["sdk", "once"] + (["http"] if len(call.entries) < 2 and call.kind != "by_id" else [])
        engines = len(self.site.urls)
        index = self.random.randrange(engines) if engine is None else engine % engines
        via = f"{self.random.choice(ways)}{index}"
        self.calls.append(call)
        return perform(call, via, self.transports[via])

    def account(self, age_s: float = 0) -> str:
        generation = int((now() - self.site.began - age_s) // GENERATION_S)
        return f"{PREFIX}{generation}/{self.random.randrange(ACCOUNTS)}"

    def transfer(self) -> None:
        """Pays from what the account's history shows, on condition that the history is still whole."""
        source = self.account()
        read = Call("read", source)
        history = self.do(read)
        targets = [
            target for _ in range(self.random.choice([1, 1, 1, 4])) if (target := self.account()) != source
        ]
        if read.error or read.more or not targets:
            return
        balance = OPENING_BALANCE + sum(gain(source, record) for record in history)
        amount = self.random.randint(0, max(balance, 0)) // len(targets)
        data = f"{amount} " + "x" * self.random.choice([0, 100, 5000])
        entries = [(f"{self.name}/{len(self.calls)}/{n}", [target], data) for n, target in enumerate(targets)]
        call = Call("append", source, entries, history[-1].seq if history else 0)
        engine = self.random.randrange(100)
        copies = [call, dataclasses.replace(call)][: self.random.choice([1, 1, 2])]
        list(self.twins.map(self.do, copies, [engine, engine + 1]))
        self.sent.append(call)
        self.do(Call("latest", self.random.choice([source, *targets])), engine + 2)

    def resend(self) -> None:
        if not self.sent or now() - (old := self.random.choice(self.sent)).start > 15:
            return
        entries = old.entries
        if len(entries) == 1 and self.random.random() < 0.3:
            entries = [(id, also, data + "!") for id, also, data in entries]
        self.do(Call("append", old.tag, entries, old.if_last))
        self.do(Call("by_id", old.tag, id=entries[0][0]))

    def look(self) -> None:
        """Pages through one snapshot of an account, or follows it."""
        style = self.random.choice(["forward", "backward", "follow"])
        call = Call(
            "read", self.account(), limit=self.random.choice([1, 7, 1000]), backward=style == "backward"
        )
        for _ in range(4):
            self.do(call)
            if call.error or not (call.more or style == "follow"):
                return
            ranges = {
                "forward": (call.next, call.snapshot),
                "backward": (0, call.next),
                "follow": (call.next, None),
            }
            after, upto = ranges[style]
            call = Call("read", call.tag, after=after, upto=upto, limit=call.limit, backward=call.backward)
            call.wait = 0.05 if style == "follow" else 0

    def scan(self) -> None:
        self.do(tail := Call("tail"))
        back = self.random.choice([20, 5000, self.random.randint(0, tail.snapshot)])
        self.do(Call("read", after=max(0, tail.snapshot - back), limit=40))

    def revisit(self) -> None:
        """An account that may be trimmed by now must never look new."""
        account = self.account(self.random.uniform(0, 2 * KEEP_S))
        self.do(Call(self.random.choice(["read", "latest"]), account))
        self.do(Call("append", account, [(f"{self.name}/{len(self.calls)}", [], "0")], if_last=0))


def serve(site: Site, name: str) -> None:
    with ThreadPoolExecutor(6) as pool:
        histories = pool.map(Teller.run, [Teller(site, f"{name}.{index}") for index in range(6)])
        site.save(f"{name}.calls", [call for history in histories for call in history])


def follow(site: Site) -> None:
    """The first reading, of each record as it appears."""
    archive = Archive()
    for record in metalog.Client(site.endpoints).follow(page_size=10_000):
        archive.add(record)
        if record.tag == "end":
            break
    site.save("first.archive", archive)


def reread_and_trim(site: Site) -> None:
    """The second reading, of each record just before it is trimmed or after the last fault."""
    archive, trims = Archive(), []
    client = metalog.Client(site.endpoints[::-1], timeout=120)
    tails: collections.deque[tuple[float, int]] = collections.deque()
    while not site.reached("ended"):
        tail = client.tail()
        tails.append((now(), tail))
        if now() - tails[0][0] > KEEP_S:
            upto = tails.popleft()[1]
            for record in client.records(after=len(archive.digests), upto=upto, page_size=10_000):
                archive.add(record)
            trims.append(Call("trim", before=upto + 1))
            perform(trims[-1], "sdk", functools.partial(by_sdk, client))
        time.sleep(1)
    for record in client.records(after=len(archive.digests), page_size=10_000):
        archive.add(record)
    site.save("second.archive", archive)
    site.save("trims.calls", trims)
