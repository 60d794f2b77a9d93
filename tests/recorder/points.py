"""Chooses points of the continuous backup to restore, and judges how `restore` finds them (P32, P33).

The record knows only the original history. Each restore of a point begins another, whose points can't be
judged, and abandons the rest of the original one, whose points still can.
"""

import collections
import datetime
import glob
import re
import subprocess
import time

from faulty_cluster import BIN

Point = collections.namedtuple("Point", "life index tail time_ms")
# A point's time may be read just before its snapshot is taken, or the log's may be just ahead of it.
SLACK_MS = 100


class Wrong(Exception):
    pass


def name_of(point):
    return f"{point.life}.{point.index}"


def listed(c):
    """By their names, as docs/formats/files.md has them. Several nodes may write one, each with its time."""
    pattern = r"life-(\d+)/points/[0-9a-f]{16}-([0-9a-f]{16})-(\d+)-(\d+)$"
    names = filter(None, (re.search(pattern, path) for path in glob.glob(c.dir + "/bucket/life-*/points/*")))
    return [Point(int(it[1]), 2**64 - 1 - int(it[2], 16), int(it[3]), int(it[4])) for it in names]


class Points:
    """Call its methods while all nodes are stopped."""

    def __init__(self, c, rng, note):
        self.c, self.rng, self.note = c, rng, note
        self.original, self.wanted, self.shared = None, None, float("inf")

    def check(self, *flags):
        words = [BIN, "restore", self.c.dir + "/bucket", *flags, "--check"]
        done = subprocess.run(words, capture_output=True, text=True)
        return done.returncode == 0, done.stdout + done.stderr

    def is_whole(self, point):
        is_sound, said = self.check("--point", name_of(point))
        if not is_sound and "no such point that is whole" not in said:
            raise Wrong(f"{point} can't be restored: {said[-500:]}")
        return is_sound

    def draw(self):
        """A later and an earlier point, in either order. They are the same if only one is whole."""
        if self.original is not None:
            return
        # The backup that a fault has restored may lack the last records of the lives before it.
        self.original = [
            it
            for it in listed(self.c)
            if all(it.life > life or it.tail < tail for tail, life in self.c.restored)
        ]
        last = max((it.tail for it in self.original), default=0)
        some = [it for it in self.original if it.tail >= last // 4]
        self.rng.shuffle(some)
        self.wanted = []
        for _ in range(2):
            others = (it for it in some if all(it.tail != other.tail for other in self.wanted))
            self.wanted += filter(None, [next(filter(self.is_whole, others), None)])
        if not self.wanted:
            raise Wrong(f"a healthy backup has no whole point among {some}")
        self.wanted = (self.wanted * 2)[:2]

    def find(self, point, flag):
        """Asks for the point by its last record or its time. Returns the flags, and their point."""
        at_ms = point.time_ms + SLACK_MS
        at = datetime.datetime.fromtimestamp(at_ms / 1000, datetime.UTC).isoformat(timespec="milliseconds")
        flags = [flag, {"--upto": str(point.tail), "--at": at, "--point": name_of(point)}[flag]]
        is_sound, said = self.check(*flags)
        is_abandoned = point.tail > self.shared
        if is_sound:
            name = re.search(r"This is point ([\d.]+),", said)[1]
        elif flag == "--upto" and is_abandoned and "has been abandoned comes closer" in said:
            self.note("P33 (refused)")
            name = re.search(r"For that, give --point ([\d.]+),", said)[1]
            flags = ["--point", name]
        else:
            raise Wrong(f"{flags} is refused, though {point} is whole: {said[-500:]}")
        every = listed(self.c)
        found = min(it for it in every if name_of(it) == name)
        # A node that lags may have given an earlier point a later time, and `--at` then stops before that.
        is_hidden = any(
            it.life == point.life and it.index <= point.index and it.time_ms > at_ms for it in every
        )
        is_right = {
            "--upto": found.tail == point.tail and not (is_abandoned and found in self.original)
            if is_sound
            else self.shared < found.tail <= point.tail,
            "--at": found.time_ms <= at_ms and (is_hidden or found[:2] >= point[:2]),
            "--point": found[:2] == point[:2],
        }[flag]
        if not is_right:
            raise Wrong(f"{flags} gives {found}, though {point} is whole, and {self.shared} was restored")
        self.note(f"P33 ({flag})")
        # Another history may have a point with the same last record.
        is_usable = found in self.original and found.tail >= point.tail
        return (flags, found) if is_usable else (["--point", name_of(point)], point)

    def choose(self):
        """The words that restore the next point, its last record, and the latest time of which it can be."""
        self.draw()
        flag = self.rng.choice(["--upto", "--upto", "--point"] + ["--at"] * 2 * (not self.c.shape["clocks"]))
        flags, point = self.find(self.wanted.pop(), flag)
        self.note("P32 (abandoned)" if point.tail > self.shared else "P32")
        self.shared = min(self.shared, point.tail)
        age = time.time() - (point.time_ms + SLACK_MS) / 1000
        latest = float("inf") if self.c.shape["clocks"] else time.monotonic() - age
        return [self.c.dir + "/bucket", *flags], point.tail, latest
