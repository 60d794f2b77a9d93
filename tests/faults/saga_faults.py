#!/usr/bin/env python3
"""Checks under random faults what the other runs leave out: cancels, undos, state that workflows change,
checkpoints, the delays, leases and dead letters of a queue, and saved positions. The log isn't trimmed."""

import argparse
import contextlib
import itertools
import sys
import threading
import time
from collections import defaultdict
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from random import Random
from typing import Any

import random_faults
from cluster import PATIENCE_S, Cluster, Failed, log, open_cluster
from workflow_faults import insist, serve

sys.path.append(str(Path(__file__).resolve().parents[2] / "clients/python/src"))
import metalog
from metalog import workflow

SHIPMENTS = "flow/shipment/"
END = "flow/end"  # Its record stops the follower.
FATES = ("completed", "failed", "cancelled")
SENDERS = 4
DEPOTS = 3
DEPOSITS = 7
DELAY_S = 0.5
LEASE_S = 1
ATTEMPTS = 2


def count_reservations(counts: dict[str, int], change: list[int]) -> tuple[Any, Any]:
    number, amount = str(change[0]), change[1]
    return counts | {number: counts.get(number, 0) + amount}, True


def account(context: workflow.Context, deposits: list[int]) -> Any:
    deposits = [*deposits, context.wait_for("deposit")]
    return deposits if len(deposits) == DEPOSITS else workflow.Checkpoint(deposits)


class Shop:
    def __init__(self, client: metalog.Client) -> None:
        self.closed = threading.Event()
        self.sent: list[int] = []
        self._client = client
        self._numbers = itertools.count()
        self._stock = metalog.State(client, "stock/", count_reservations, initial={})
        self._labels = metalog.Queue(client, "labels", lease=LEASE_S, attempts=ATTEMPTS)
        self._calls: dict[int, list[tuple[str, str]]] = defaultdict(list)  # What was called, with which key.
        self._put_at: dict[int, float] = {}
        self._takes: dict[int, list[tuple[float, float, int]]] = defaultdict(list)  # From, to and attempt.
        self._settled: set[int] = set()
        self._followed: set[int] = set()

    def shipment(self, context: workflow.Context, number: int) -> None:
        def call(what: str, key: str) -> None:
            self._calls[number].append((what, key))

        def put_back(key: str, _: Any) -> None:
            call("put back", key)
            self._stock.apply(str(number % DEPOTS), [number, -1], id=key)

        def label(key: str) -> None:
            self._put_at.setdefault(number, time.time())
            self._labels.put(number, id=key, delay=DELAY_S)
            call("label", key)

        context.apply("reserve", self._stock, str(number % DEPOTS), [number, 1], undo=put_back)
        context.step("charge", lambda key: call("charge", key), undo=lambda _, done: call("refund", done.key))
        context.step("label", label)
        if context.wait_for("customs") == "failed":
            raise workflow.TerminalError("seized")

    def send(self) -> None:
        while not self.closed.wait(0.1):
            self.sent.append(number := next(self._numbers))
            id, fate = f"{SHIPMENTS}{number}", FATES[number % len(FATES)]
            insist(workflow.start, self._client, id, number)
            time.sleep(0.2 * Random(number).random() ** 2)
            if fate == "cancelled":
                insist(workflow.cancel, self._client, id)
            else:
                insist(workflow.signal, self._client, id, "customs", fate, id="customs")

    def deposit(self) -> None:
        for id in itertools.takewhile(
            lambda _: not self.closed.is_set(), map("flow/account/{}".format, itertools.count())
        ):
            insist(workflow.start, self._client, id, [])
            for newest in range(DEPOSITS):
                for number in newest, newest // 2:
                    insist(workflow.signal, self._client, id, "deposit", number, id=str(number))
                time.sleep(0.05)
            if (got := workflow.result(self._client, id, timeout=PATIENCE_S)) != list(range(DEPOSITS)):
                raise Failed(f"{id} took the deposits {got}")

    def print_labels(self) -> None:
        """It leaves every fifth job to become a dead letter."""
        began = time.time()
        with contextlib.suppress(metalog.MetalogError):
            jobs, ended = self._labels.take(5, wait=0.05), time.time()
            for job in jobs:
                self._takes[job.body].append((began, ended, job.attempt))
                if job.body % 5:
                    self._settled.add(job.body)
                    job.ack()

    def follow(self, count: int) -> None:
        """It leaves in the middle of a page, as a follower that crashes does."""
        with contextlib.suppress(metalog.MetalogError):
            for record in self._client.follow(prefix="flow/", position="feed"):
                count -= record.seq not in self._followed
                self._followed.add(record.seq)
                if count <= 0 or record.tag == END:
                    return

    def breaches(self) -> Iterator[str]:
        for number in self.sent:
            with contextlib.suppress(workflow.TerminalError):
                workflow.result(self._client, f"{SHIPMENTS}{number}", timeout=PATIENCE_S)
            yield from (f"shipment {number} {it}: {self._calls[number]}" for it in self._judge(number))
        yield from self._judge_queue()
        self.follow(sys.maxsize)
        records = itertools.takewhile(lambda it: it.tag != END, self._client.follow(prefix="flow/"))
        yield from (f"the follower skipped {it.seq}" for it in records if it.seq not in self._followed)

    def _judge(self, number: int) -> Iterator[str]:
        fate, calls = FATES[number % len(FATES)], self._calls[number]
        if (state := workflow.show(self._client, f"{SHIPMENTS}{number}")) is None or state.state != fate:
            yield f"ended as {state}"
        if self._stock.get(str(number % DEPOTS)).get(str(number), 0) != (fate == "completed"):
            yield "has a wrong reservation"
        keys, order = dict(calls), [what for what, _ in calls]
        if len(keys) != len(set(calls)):
            yield "has a step with two keys"
        if fate != "cancelled" and not {"charge", "label"} <= keys.keys():
            yield "skipped a step"
        if keys.get("refund") != (None if fate == "completed" else keys.get("charge")):
            yield "has a wrong refund"
        if "refund" in order and (
            "charge" in order[(at := order.index("refund")) :] or "put back" in order[:at]
        ):
            yield "was undone out of order"

    def _judge_queue(self) -> Iterator[str]:
        while self._labels.size().depth:
            self.print_labels()
        letters = metalog.Queue(self._client, self._labels.dead_letters.name, lease=PATIENCE_S)
        dead = [job.body for jobs in iter(lambda: list(letters.take(100)), []) for job in jobs]
        log(f"{len(self._takes)} jobs were taken, and {len(dead)} became dead letters")
        for number in self.sent:
            takes = sorted(self._takes[number], key=lambda take: take[2])
            if (
                "label" in dict(self._calls[number])
                and number not in self._settled
                and dead.count(number) != 1
            ):
                yield f"job {number} is {dead.count(number)} times among the dead letters"
            if takes and (takes[0][1] < self._put_at[number] + DELAY_S - 0.01 or takes[-1][2] > ATTEMPTS):
                yield f"job {number} came early, or too often: {self._put_at[number]}, {takes}"
            if any(later[1] < earlier[0] + LEASE_S for earlier, later in itertools.pairwise(takes)):
                yield f"job {number} came again within its lease: {takes}"


def run_faults(cluster: Cluster, arguments: argparse.Namespace) -> None:
    rounds = random_faults.Rounds(cluster, arguments)
    flags = dict(zip(cluster.client.target[::2], cluster.client.target[1::2], strict=True))
    client = metalog.Client(flags["--endpoint"], token=flags.get("--token"), ca_file=flags.get("--ca"))
    shop = Shop(client)
    serve(cluster, client, [shop.shipment, account])

    def repeat(work: Any, *arguments: int) -> None:
        while not shop.closed.is_set():
            work(*arguments)

    with ThreadPoolExecutor(SENDERS + 4) as pool:
        chores = [pool.submit(work) for work in [shop.deposit] + [shop.send] * SENDERS]
        chores += [pool.submit(repeat, shop.print_labels) for _ in range(2)]
        chores += [pool.submit(repeat, shop.follow, 100)]
        try:
            rounds.run(cluster.require_no_crash)
        finally:
            shop.closed.set()
            insist(client.append, END, "")
    for chore in chores:
        chore.result()
    log(f"{len(shop.sent)} shipments, {rounds.counts.total()} faults: {dict(sorted(rounds.counts.items()))}")
    if breaches := list(shop.breaches()):
        raise Failed("\n".join(breaches[:20]))


def main() -> int:
    arguments = random_faults.parser_for(__doc__).parse_args()
    return open_cluster(arguments, lambda cluster: run_faults(cluster, arguments))


if __name__ == "__main__":
    sys.exit(main())
