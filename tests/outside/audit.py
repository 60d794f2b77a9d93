"""Two readings of the whole log, the trims and erasures behind them, and the last look after the faults."""

import collections
import dataclasses
import itertools
import random
import threading
import time
from collections.abc import Sequence
from concurrent.futures import ThreadPoolExecutor

from bank import DORMANT, Site
from calls import DEPOSITS, LAST_CALL, NEVER_ANSWERED, REFUSALS, Archive, Call, save
from clocks import now
from ways import Engine

PATIENCE_S = 120
WAYS = ("once", "http")


class Auditor:
    def __init__(self, site: Site) -> None:
        self.site, self.engines = site, site.engines()
        self.random = random.Random(site.seed)
        self.first, self.second = Archive(), Archive()
        self.calls: list[Call] = []
        self.forgotten_before = 1
        self.forgets_later = False
        self.gave_up = False

    def run(self) -> None:
        threading.Thread(target=self.follow, daemon=True).start()
        self.reread_and_trim()
        while not self.site.reached("ended"):
            time.sleep(0.1)
        self.sweep()
        self.insist(Call("tail", id=LAST_CALL), self.engines)
        end = self.calls[-1].position
        self.reread(end)
        deadline = now() + PATIENCE_S
        while len(self.first.digests) < end and now() < deadline:
            time.sleep(0.1)
        records = [record for record in self.first.records if record.seq <= end]
        self.site.save_calls("audit", self.calls)
        for archive in (
            dataclasses.replace(self.first, digests=self.first.digests[:end], records=records),
            self.second,
        ):
            save(self.site.folder / "archives", archive)

    def follow(self) -> None:
        """The first reading, of each record as it appears."""
        for record in self.engines[0].retrying.follow(page_size=5000):
            self.first.add(record)

    def reread(self, upto: int) -> None:
        """The second reading, of each record just before it is trimmed or after the last fault."""
        while (after := len(self.second.digests)) < upto:
            client = self.random.choice(self.engines).retrying
            for record in client.read(after=after, upto=upto, limit=5000, timeout=PATIENCE_S).records:
                self.second.add(record)
        self.second.records.clear()

    def reread_and_trim(self) -> None:
        tails: collections.deque[tuple[float, int]] = collections.deque()
        while not self.site.reached("closed"):
            tails.append((now(), len(self.first.digests)))
            upto = 0
            while now() - tails[0][0] > self.site.keep_s:
                upto = tails.popleft()[1]
            if upto:
                self.reread(upto)
                self.trim(upto + 1)
            self.erase()
            time.sleep(0.5)

    def erase(self) -> None:
        """A busy account, a deposit or an old account. The first reading must keep every record's data."""
        upto, records = len(self.first.digests), self.first.records
        deposits = [record for record in records[-3000:] if record.tag.startswith(DEPOSITS)]
        if choices := self.random.choice([records[-50:], records[-50:], deposits, records]):
            tag = self.random.choice(choices).tag
            self.calls.append(call := Call("erase", tag, before=upto + 1, timeout=0.3))
            self.random.choice(self.engines).perform(call, self.random.choice(WAYS))

    def trim(self, before: int) -> None:
        """Most trims leave markers. Some forget too, and some forget what an earlier one trimmed."""
        style = self.random.choices(["mark", "forget", "forget older"], [8, 1, 1])[0]
        trim = Call("trim", before=before, forget=style == "forget", window_s=self.site.window_s)
        self.insist(trim, self.engines)
        if style != "mark":
            oldest = before if style == "forget" else self.forgotten_before
            self.forgotten_before = self.random.randint(oldest, before)
        # It asks in each round until it hears that the tags are forgotten.
        if style != "mark" or self.forgets_later:
            self.insist(dataclasses.replace(trim, before=self.forgotten_before, forget=True), self.engines)
            self.forgets_later = self.calls[-1].forgets_later

    def insist(self, request: Call, engines: list[Engine], ways: Sequence[str] = WAYS) -> None:
        deadline = now() + PATIENCE_S
        while True:
            self.calls.append(call := dataclasses.replace(request, timeout=1))
            self.random.choice(engines).perform(call, self.random.choice(ways))
            if call.error not in REFUSALS:
                return
            if now() > deadline:
                call.error, self.gave_up = NEVER_ANSWERED, True
                return
            time.sleep(0.05)

    def sweep(self) -> None:
        """Every engine must serve again, both ways: dormant and last accounts, deposits, a long page."""
        tags = {record.tag for record in self.first.records[-300:]}.union(DORMANT)
        tags.update([record.tag for record in self.first.records if record.tag.startswith(DEPOSITS)][-300:])
        reads = [Call("read", after=max(0, len(self.first.digests) - 500))]
        reads += [Call("read", tag) for tag in sorted(tags)]
        visits = itertools.product(reads, ([engine] for engine in self.engines), ([way] for way in WAYS))
        with ThreadPoolExecutor(16) as pool:
            list(pool.map(lambda visit: None if self.gave_up else self.insist(*visit), visits))
