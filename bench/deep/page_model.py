#!/usr/bin/env python3
"""Counts the disk reads and bytes of tag pages under several policies. It is a model, not the product.

journal/tag-pages.md has the design and the results. Nothing is taken to stay in memory between two wakes.
"""

import heapq
import math
import random
from collections import Counter, deque
from dataclasses import dataclass, field

LIVE = 4000
WAKES = 200 * LIVE
RECORD_BYTES = 274
HEAD_BYTES = 96
CHUNK_BYTES = 40
POINTER_BYTES = 24


@dataclass(frozen=True)
class Policy:
    seal_at: int  # A head with more records gives all but its newest to a chunk.
    join_from: int  # A replay that had to read so many chunks joins them.
    head_lap: float  # The files of heads are cleaned after so many wakes for each live tag,
    chunk_lap: float  # and those of chunks after so many steps.


@dataclass(frozen=True)
class Job:
    name: str
    steps: int = 1  # In a wake.
    replays: float = 0.05
    is_heavy: bool = False


@dataclass(eq=False)
class Tag:
    length: int
    pace: float
    records: int = 0
    seen: int = 0
    chunks: list[int] = field(default_factory=list)  # Where each ends.
    head_version: int = 0
    chunks_version: int = 0
    is_live: bool = True

    def in_head(self) -> int:
        return self.records - (self.chunks[-1] if self.chunks else 0)


class Model:
    def __init__(self, policy: Policy, job: Job) -> None:
        self.policy, self.job = policy, job
        self.random = random.Random(1)
        self.sums: Counter[str] = Counter()
        self.heads: deque[tuple[int, int, Tag, int]] = deque()
        self.chunks: deque[tuple[int, int, Tag, int]] = deque()
        self.wakes = self.steps = self.room_bytes = 0

    def factor(self) -> float:
        if self.job.is_heavy:
            return min(256, 0.3416 * self.random.paretovariate(1.5))
        return math.exp(self.random.gauss(-0.5, 1))

    def give_birth(self) -> Tag:
        return Tag(max(1, round(20 * self.factor())), self.factor() if self.job.is_heavy else 1)

    def write(
        self, files: deque[tuple[int, int, Tag, int]], at: int, size: int, tag: Tag, version: int
    ) -> None:
        files.append((at, size, tag, version))
        self.sums["bytes"] += size
        self.room_bytes += size

    def write_head(self, tag: Tag, is_asleep: bool = False) -> None:
        tag.head_version += 1
        size = HEAD_BYTES + POINTER_BYTES * len(tag.chunks) + RECORD_BYTES * tag.in_head()
        if is_asleep:
            self.write(self.chunks, self.steps, size, tag, tag.chunks_version)
        else:
            self.write(self.heads, self.wakes, size, tag, tag.head_version)

    def seal(self, tag: Tag, joins: bool) -> None:
        if joins:
            tag.chunks.clear()
            tag.chunks_version += 1
        if tag.in_head() > 1:
            size = CHUNK_BYTES + RECORD_BYTES * (tag.in_head() - 1)
            tag.chunks.append(tag.records - 1)
            self.write(self.chunks, self.steps, size, tag, tag.chunks_version)

    def clean(self) -> None:
        """The cleaner reads its files in bulk. Only a tag's other pieces take reads of their own."""
        while self.heads and self.heads[0][0] + self.policy.head_lap * LIVE < self.wakes:
            _, size, tag, version = self.heads.popleft()
            self.room_bytes -= size
            if tag.is_live and version == tag.head_version:
                self.write_head(tag, is_asleep=True)
        while self.chunks and self.chunks[0][0] + self.policy.chunk_lap * LIVE < self.steps:
            _, size, tag, version = self.chunks.popleft()
            self.room_bytes -= size
            if tag.is_live and version == tag.chunks_version:
                self.sums["reads"] += len(tag.chunks)
                self.seal(tag, joins=True)
                self.write_head(tag, is_asleep=True)

    def wake(self, tag: Tag) -> None:
        replays = self.random.random() < self.job.replays
        oldest = 0 if replays else tag.records - 1
        for _ in range(self.job.steps):
            if replays or self.random.random() < 0.78:
                oldest, tag.seen = min(oldest, tag.seen), tag.records
        chunks_read = sum(end > oldest for end in tag.chunks)
        self.sums["reads"] += (tag.records > 0) + chunks_read
        if 18 <= tag.records <= 22:
            self.sums.update(resumes=1, resume_reads=1 + len(tag.chunks))
        steps = min(self.job.steps, tag.length - tag.records)
        tag.records += steps
        self.steps += steps
        self.wakes += 1
        self.sums.update(steps=steps, wakes=1, room=self.room_bytes)
        tag.is_live = tag.records < tag.length
        if not tag.is_live:
            return
        joins = replays and chunks_read >= self.policy.join_from
        if joins or tag.in_head() > self.policy.seal_at:
            self.seal(tag, joins)
        self.write_head(tag)

    def run(self) -> str:
        due = [(self.random.random(), i, self.give_birth()) for i in range(LIVE)]
        heapq.heapify(due)
        while self.wakes < WAKES:
            now, i, tag = heapq.heappop(due)
            self.wake(tag)
            self.clean()
            tag = tag if tag.is_live else self.give_birth()
            heapq.heappush(due, (now + tag.pace * self.random.expovariate(1), i, tag))
            if self.wakes == WAKES // 2:
                self.sums.clear()
        sums, live_bytes = self.sums, RECORD_BYTES * sum(tag.records for _, _, tag in due)
        return (
            f"{sums['reads'] / sums['steps']:.2f} reads and "
            f"{sums['bytes'] / sums['steps']:.0f} bytes a step, "
            f"{sums['resume_reads'] / sums['resumes']:.1f} reads for a resume of 20, "
            f"{sums['room'] / sums['wakes'] / live_bytes:.1f} times the live records' room"
        )


def main() -> None:
    main_job = Job("main job")
    for policy in (
        *(Policy(seal_at, 3, 3, 40) for seal_at in (2, 4, 5, 6, 8, 12)),
        *(Policy(6, join_from, 3, 40) for join_from in (2, 1000)),
        *(Policy(6, 3, *laps) for laps in ((2, 20), (2, 30), (4, 80))),
    ):
        print(policy, Model(policy, main_job).run(), flush=True)
    for job in (Job("30% resumes", replays=0.3), Job("wakes", 4, 1), Job("heavy tails", is_heavy=True)):
        print(job.name, Model(Policy(6, 3, 3, 40), job).run(), flush=True)


if __name__ == "__main__":
    main()
