"""Takes backups all through a fault run, and restores some of them afterwards.

A backup is one strong read of everything, at some moment while its command ran. So whatever the restored
cluster answers goes into the history as a read of that time, and `metalog check` judges it with the rest.
"""

import ctypes
import json
import os
import re
import shutil
import sys
import time
from collections.abc import Iterator
from contextlib import contextmanager
from dataclasses import dataclass
from pathlib import Path
from random import Random
from urllib.parse import quote, unquote

from cluster import PATIENCE_S, Cluster, Failed, log
from sandbox import run

sys.path.append(str(Path(__file__).resolve().parents[2] / "clients/python/src"))
import metalog

_PAGE_RECORDS = 1000
_MOST_TAGS = 3000
_XXH3 = ctypes.CDLL("libxxhash.so.0").XXH3_64bits
_XXH3.argtypes, _XXH3.restype = [ctypes.c_char_p, ctypes.c_size_t], ctypes.c_uint64
_UNESCAPED = bytes(byte for byte in range(ord("!"), ord("~") + 1) if byte not in b"%,=")


@dataclass(frozen=True)
class Backup:
    folder: Path
    start_ns: int
    end_ns: int


class Backups:
    """Each adds to the last one. An even sample of `count` of them is kept."""

    def __init__(self, cluster: Cluster, count: int, seed: int) -> None:
        self._cluster = cluster
        self._count = count
        self._random = Random(seed)
        self._folder = cluster.client.folder / "backup"
        self._output = self._folder.with_suffix(".log")
        self._taken = 0
        self.kept: list[Backup] = []
        self._start()

    def _start(self) -> None:
        self._output.unlink(missing_ok=True)
        self._start_ns = time.time_ns()
        command = ["backup", str(self._folder), "--timeout", str(PATIENCE_S)]
        self._process = self._cluster.start_as_operator(command, self._output)

    def poll(self) -> None:
        """Starts the next one, if the last has ended."""
        if self._process.poll() is not None:
            self._keep()
            self._start()

    def _keep(self) -> None:
        if self._process.wait() != 0:
            # As any command, it doesn't begin while all nodes are down.
            if self._output.read_text().startswith("metalog: can't reach the cluster"):
                return
            raise Failed(
                f"a backup ended with {self._process.returncode}: {self._output.read_text()[-1000:]}"
            )
        self._taken += 1
        backup = Backup(self._folder.with_name(f"backup-{self._taken}"), self._start_ns, time.time_ns())
        shutil.copytree(self._folder, backup.folder, copy_function=os.link)
        self.kept.append(backup)
        if len(self.kept) > self._count:
            stays = self._random.randrange(self._taken) < self._count
            shutil.rmtree(self.kept.pop(self._random.randrange(self._count) if stays else -1).folder)

    def finish(self) -> None:
        """Waits for the one that is under way. Call it while the cluster is healthy."""
        self._keep()
        if not self._taken:
            self._start()
            self._keep()
        if not self._taken:
            raise Failed(f"no backup began: {self._output.read_text()}")

    def abandon(self) -> None:
        self._process.kill()
        self._process.wait()

    def read_restored(self) -> None:
        """Call it once the recorders have ended."""
        tags = _tags_worth_reading(self._cluster.client.folder)
        for backup in self.kept:
            read_restored(self._cluster, backup, self._random.sample(tags, min(len(tags), _MOST_TAGS)))
        log(f"{self._taken} backups, of which {len(self.kept)} were restored")


def _tags_worth_reading(folder: Path) -> list[str]:
    """Those that anyone tried to hold or release. Trims have passed many of them."""
    changes = re.compile(r" (?:hold|hold_if_new|release) tag=(\S+)")
    return sorted(
        {unquote(tag) for path in folder.glob("*.history") for tag in changes.findall(path.read_text())}
    )


@contextmanager
def restored(cluster: Cluster, backup: Backup) -> Iterator[metalog.Client]:
    """A client of a new cluster with the backup's data."""
    binary, place = cluster.client.binary, backup.folder.with_suffix(".restored")
    shape = [f"--storage={2 * cluster.f + 1}", "--engines=1", "--set=storage.segment=1MiB"]
    run(binary, "restore", backup.folder, "--dir", place, *shape, "--set=storage.recent=8MiB")
    try:
        run(binary, "up", "--dir", place, "--timeout", str(PATIENCE_S))
        nodes = json.loads(run(binary, "status", "--json", "--dir", place))["nodes"]
        engines = [node["address"] for node in nodes if node["role"] == "engine"]
        with metalog.Client(engines, timeout=PATIENCE_S) as client:
            yield client
    finally:
        run(binary, "down", "--dir", place)


def read_restored(cluster: Cluster, backup: Backup, tags: list[str]) -> None:
    with (
        restored(cluster, backup) as client,
        backup.folder.with_suffix(".history").open("w") as file,
    ):
        print("metalog-history 1", file=file)
        for tag in [None, *tags]:
            for read in _read_all(client, tag):
                print("read", backup.start_ns, backup.end_ns, "-", read, file=file)
        held = sum(1 for _ in client.held())
        log(f"{backup.folder.name} has {client.tail()} records and {held} held tags")


def _read_all(client: metalog.Client, tag: str | None) -> list[str]:
    """The reads as a history has them, from the tag on."""
    reads, after, more = [], 0, True
    while more:
        call = f"{f'tag={_escaped(tag)} ' if tag else ''}after={after} limit={_PAGE_RECORDS} ->"
        try:
            page = client.read(tag, after=after, limit=_PAGE_RECORDS)
        except metalog.Trimmed as trimmed:
            if trimmed.seq - 1 <= after:
                raise Failed(f"a restored cluster leads nowhere: {call} {trimmed}") from None
            reads.append(f"{call} trimmed {trimmed.seq}")
            after = trimmed.seq - 1
            continue
        after, more = page.next, page.more
        ending = "more" if more else "end"
        reads.append(" ".join([call, f"page {page.upto} {page.next} {ending}", *map(_item, page.records)]))
    return reads


def _item(record: metalog.Record) -> str:
    names = f"{_escaped(record.tag)},{_escaped(record.id)}"
    digest = f"{_XXH3(record.data, len(record.data)):x}"
    return ",".join([str(record.seq), str(record.time), names, digest, *map(_escaped, record.also)])


def _escaped(name: str) -> str:
    return quote(name, safe=_UNESCAPED)
