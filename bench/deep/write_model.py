#!/usr/bin/env python3
"""Compares ways to keep a tag's records together, where memory is small beside the live tags.

It counts one copy's disk reads and bytes for the main job. It is a model, not the product, and the index is
taken to be in memory. journal/less-than-a-head.md has the designs and the results.
"""

import bisect
import math
import random
from collections import Counter, OrderedDict, deque
from dataclasses import dataclass, field

LIVE = 1000
STEPS = 168 * LIVE
RECORD_BYTES = 320
HEAD_BYTES = 88
PIECE_BYTES = 24  # A chunk's header, and also its address in a head.
CACHED_BYTES = 800  # What a page in memory takes beside its records.
SLACK = 2.7


@dataclass(eq=False)
class Tag:
    length: int
    times: list[int] = field(default_factory=list)  # The step of each record.
    seen: int = 0
    written: int = 0  # So many records are in pieces,
    ends: list[int] = field(default_factory=list)  # and the chunks, or the runs' parts, end at these.
    sizes: list[int] = field(default_factory=lambda: [0, 0])  # Of its head and its chunks.
    versions: list[int] = field(default_factory=lambda: [0, 0])
    lags: bool = False


class Model:
    """A tag gains `gain` records while one stays in the log's memory."""

    def __init__(self, gain: float) -> None:
        self.gain, self.now = gain, 0
        self.sums: Counter[str] = Counter()
        self.tags: list[Tag] = []

    def first_recent(self, tag: Tag) -> int:
        return bisect.bisect_left(tag.times, self.now - self.gain * LIVE)

    def reads_from(self, tag: Tag, oldest: int) -> int:
        """Of a fetch that finds no page in memory."""
        raise NotImplementedError

    def fetch(self, tag: Tag, oldest: int) -> None:
        self.sums["reads"] += self.reads_from(tag, oldest)

    def appended(self, tag: Tag) -> None:
        raise NotImplementedError

    def run(self) -> str:
        rng = random.Random(1)

        def born() -> Tag:
            return Tag(max(1, round(20 * math.exp(rng.gauss(-0.5, 1)))))

        self.tags = [born() for _ in range(LIVE)]
        for self.now in range(STEPS):
            if self.now == STEPS // 2:
                self.sums.clear()
            tag = self.tags[index := rng.randrange(LIVE)]
            replays, count = rng.random() < 0.05, len(tag.times)
            oldest = 0 if replays else count - 1
            if rng.random() < 0.78:
                oldest, tag.seen = min(oldest, tag.seen), count
            if 18 <= count <= 22:
                self.sums.update(resumes=1, resume_reads=self.reads_from(tag, 0))
            if max(oldest, 0) < self.first_recent(tag):
                self.fetch(tag, oldest)
            tag.times.append(self.now)
            if len(tag.times) == tag.length:
                self.tags[index] = born()
            self.appended(tag)
        each = {name: 2 * total / STEPS for name, total in self.sums.items()}
        return (
            f"{each['reads']:.2f} reads, {each['written']:4.0f} B written, "
            f"{each.get('bulk', 0):4.0f} B read in bulk, "
            f"{each['resume_reads'] / each['resumes']:.1f} reads for a resume"
        )


@dataclass(frozen=True)
class Policy:
    seal_at: int = 7  # A head with more records gives them to a chunk.
    join_at: int = 0  # The newest chunks are merged once they have so many records together.
    keeps_newest: bool = True  # If not, a full head is itself the chunk.
    least_lag: int = 1  # A page catches up only once it lacks so many.


class Pages(Model):
    """Lazy pages, with `memory_bytes` of them in memory for each live tag."""

    def __init__(self, gain: float, memory_bytes: int, policy: Policy) -> None:
        super().__init__(gain)
        self.policy, self.free_bytes = policy, memory_bytes * LIVE
        self.cached: OrderedDict[Tag, tuple[int, int]] = OrderedDict()  # Its first record, and its size.
        self.lagging: deque[tuple[int, Tag]] = deque()
        self.files: list[deque[tuple[int, Tag, int, int]]] = [deque(), deque()]
        self.room, self.live = [0, 0], [0, 0]

    def head_begin(self, tag: Tag) -> int:
        ends = [end for end in tag.ends if end < tag.written]
        return ends[-1] if ends else 0

    def lacks(self, tag: Tag, oldest: int) -> int:
        return max(0, self.first_recent(tag) - max(oldest, tag.written))

    def reads_from(self, tag: Tag, oldest: int) -> int:
        pieces = sum(end > oldest for end in {*tag.ends, tag.written})
        return pieces + self.lacks(tag, oldest)

    def load(self, tag: Tag, oldest: int) -> None:
        first, size = self.cached.pop(tag, (tag.written, 0))
        self.sums["reads"] += sum(oldest < end <= first for end in {*tag.ends, tag.written})
        first = min(first, max([0, *(end for end in tag.ends if end <= oldest)]))
        self.cached[tag] = (first, CACHED_BYTES + RECORD_BYTES * (len(tag.times) - first))
        self.free_bytes += size - self.cached[tag][1]

    def catch_up(self, tag: Tag) -> None:
        if tag.written + self.policy.least_lag <= len(tag.times) < tag.length:
            self.write(tag)

    def make_room(self) -> None:
        while self.free_bytes < 0:
            tag = next(iter(self.cached))
            self.catch_up(tag)
            self.free_bytes += self.cached.pop(tag)[1]

    def fetch(self, tag: Tag, oldest: int) -> None:
        self.sums["reads"] += self.lacks(tag, oldest)
        if oldest < tag.written:
            self.load(tag, oldest)
        if oldest == 0 and len(tag.ends) >= 3:
            self.write(tag, joined_from=0)

    def put(self, stream: int, tag: Tag, kind: int, size: int) -> None:
        self.files[stream].append((size, tag, kind, tag.versions[kind]))
        self.room[stream] += size
        self.sums["written"] += size

    def resize(self, tag: Tag, sizes: list[int]) -> None:
        self.live = [live + new - old for live, new, old in zip(self.live, sizes, tag.sizes, strict=True)]
        tag.sizes = sizes

    def write(self, tag: Tag, joined_from: int | None = None, stream: int = 0) -> None:
        policy, count = self.policy, len(tag.times)
        self.sums["reads"] += self.lacks(tag, 0)
        self.load(tag, self.head_begin(tag) if joined_from is None else joined_from)
        end = count - policy.keeps_newest
        if joined_from is None and end - max([0, *tag.ends]) >= policy.seal_at:
            starts = [0, *tag.ends]
            small = [a for a, b in zip(starts, tag.ends, strict=False) if b - a < policy.join_at]
            joined_from = small[0] if small and end - small[0] >= policy.join_at else starts[-1]
            self.load(tag, min(joined_from, tag.written - 1))
        if joined_from is not None and end > joined_from:
            tag.versions[1] += joined_from == 0
            tag.ends = [*(it for it in tag.ends if it <= joined_from), end]
            self.put(1, tag, 1, PIECE_BYTES + RECORD_BYTES * (end - joined_from))
        tag.written, chunked = count, max([0, *tag.ends])
        tag.versions[0] += 1
        size = HEAD_BYTES + PIECE_BYTES * len(tag.ends) + RECORD_BYTES * (count - chunked)
        self.put(1 if chunked == count else stream, tag, 0, size)
        self.resize(tag, [size, RECORD_BYTES * chunked])

    def clean(self) -> None:
        for stream, allowed in enumerate((SLACK * self.live[0], SLACK * self.live[1] + 1.5 * self.live[0])):
            while self.room[stream] > allowed + LIVE * RECORD_BYTES:
                size, tag, kind, version = self.files[stream].popleft()
                self.room[stream] -= size
                if len(tag.times) < tag.length and version == tag.versions[kind]:
                    self.write(tag, joined_from=0 if kind else None, stream=1)

    def appended(self, tag: Tag) -> None:
        if len(tag.times) == tag.length:
            self.resize(tag, [0, 0])
            self.free_bytes += self.cached.pop(tag, (0, 0))[1]
        elif not tag.lags:
            tag.lags = True
            self.lagging.append((self.now, tag))
        while self.lagging and self.lagging[0][0] <= self.now - self.gain * LIVE + 1:
            due = self.lagging.popleft()[1]
            due.lags = False
            self.catch_up(due)
        self.clean()
        self.make_room()


class Runs(Model):
    """What leaves memory is written sorted by tag. Each of `spans` merges, after so many records for each
    live tag, all that is newer than the next span's run."""

    def __init__(self, gain: float, spans: tuple[float, ...]) -> None:
        super().__init__(gain)
        self.periods = [max(1, round(gain * LIVE))]
        for span in spans:
            self.periods.append(self.periods[-1] * max(1, round(span * LIVE / self.periods[-1])))
        self.changed: set[Tag] = set()

    def reads_from(self, tag: Tag, oldest: int) -> int:
        begins = [0, *tag.ends]
        recent = self.first_recent(tag)
        return sum(end > oldest and begin < recent for begin, end in zip(begins, tag.ends, strict=False))

    def appended(self, tag: Tag) -> None:
        self.changed.add(tag)
        level = sum((self.now + 1) % period == 0 for period in self.periods) - 1
        if level < 0:
            return
        above = self.periods[level + 1] if 0 < level < len(self.periods) - 1 else None
        since = self.now + 1 - self.periods[0] if level == 0 else self.now // above * above if above else 0
        for each in self.tags if level > 0 else self.changed:
            begin, count = bisect.bisect_left(each.times, since), len(each.times)
            if level > 0:
                self.sums["bulk"] += RECORD_BYTES * (each.written - min(begin, each.written))
            if begin < count < each.length:
                each.ends = [*(end for end in each.ends if end <= begin), count]
                each.written = count
                self.sums["written"] += PIECE_BYTES + RECORD_BYTES * (count - begin)
        self.changed.clear()


def main() -> None:
    policies = {
        "lazy pages": Policy(),
        "heads of 4": Policy(seal_at=4),
        "a full head is the chunk": Policy(keeps_newest=False),
        "heads of 4, chunks merged to 8": Policy(seal_at=4, join_at=8),
        "heads of 3, chunks merged to 9": Policy(seal_at=3, join_at=9),
        "heads of 4, merged to 8, and a full head is the chunk": Policy(4, 8, keeps_newest=False),
        "pages lag by up to 1": Policy(least_lag=2),
        "pages lag by up to 3": Policy(least_lag=4),
    }
    for gain in (5, 1.2, 0.3, 0.02):
        print(f"A tag gains {gain} records while one is in memory:")
        for name, policy in policies.items():
            print(f"  {name:54}", Pages(gain, round(500 * gain), policy).run(), flush=True)
        for spans in ((5,), (3, 12), (4, 20), (7, 42)):
            print(f"  {f'sorted runs, merged each {spans}':54}", Runs(gain, spans).run(), flush=True)


if __name__ == "__main__":
    main()
