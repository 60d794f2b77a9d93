#!/usr/bin/env python3
"""Has a cluster run workflows under random faults, beside a load that trims and forgets the log.

Each call of a step's function gives a new value, and every run tells a ledger what it got. So two runs that
disagree show, and so does a workflow that began twice, took a wrong signal, woke early or was left behind.
Some steps have limits, some orders fail and are restarted, and a schedule must start a workflow every second.
"""

import argparse
import contextlib
import itertools
import logging
import secrets
import sys
import threading
import time
from collections import Counter, defaultdict
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from datetime import datetime
from pathlib import Path
from socketserver import ThreadingMixIn
from typing import Any
from wsgiref.simple_server import WSGIRequestHandler, WSGIServer

import random_faults
from cluster import PATIENCE_S, Cluster, Failed, log, open_cluster
from load import Recorder, check

sys.path.append(str(Path(__file__).resolve().parents[2] / "clients/python/src"))
import metalog
from metalog import workflow

STARTERS = 4
REST_S = 0.1
PAYMENTS = 3
LOTS = 8
TICKS = "flow/tick/"
LONGEST_SLEEP_S = 12


class Server(ThreadingMixIn, WSGIServer):
    daemon_threads = True
    request_queue_size = 1024

    def handle_error(self, *_: Any) -> None:
        """A killed engine takes no answer."""


class Quiet(WSGIRequestHandler):
    def log_message(self, format: str, *arguments: Any) -> None:
        """The ledger has what happened."""


class Orders:
    """The workflows, and the ledger of what their runs saw."""

    def __init__(self) -> None:
        self.started: list[int] = []
        self._restarted: list[int] = []
        self._lock = threading.Lock()
        self._seen: dict[int, dict[str, set[Any]]] = defaultdict(lambda: defaultdict(set))
        self.ticks: dict[int, set[str]] = defaultdict(set)
        self.counts: Counter[str] = Counter()

    def _note(self, number: int, what: str, value: Any) -> Any:
        with self._lock:
            self._seen[number][what].add(value)
            self.counts[what] += 1
        return value

    def _draw(self, context: workflow.Context, number: int, name: str, limit: str | None = None) -> str:
        def call(key: str) -> str:
            self._note(number, f"key of {name}", key)
            return secrets.token_hex(8)

        return str(self._note(number, name, context.step(name, call, limit=limit)))

    def order(self, context: workflow.Context, number: int) -> None:
        self._draw(context, number, "charge")
        self._note(number, "child's result", context.child(f"flow/label/{number}", number))
        began, seconds = context.step("clock", lambda _: time.time()), number % LONGEST_SLEEP_S
        context.sleep("rest", seconds)
        self._note(number, "woke early", time.time() < began + seconds - 0.01)
        self._note(number, "payments", tuple(context.wait_for("payment") for _ in range(PAYMENTS)))
        self._note(number, "child's signal", context.wait_for("labelled"))
        self._draw(context, number, "deliver")

    def label(self, context: workflow.Context, number: int) -> str:
        label = self._draw(context, number, "label", limit=f"carrier/{number % 3}")
        context.signal(f"flow/order/{number}", "labelled", label)
        return label

    def tick(self, context: workflow.Context, _: None) -> None:
        drawn = context.step("draw", lambda _: secrets.token_hex(8))
        with self._lock:
            self.ticks[int(datetime.fromisoformat(context.id.removeprefix(TICKS)).timestamp())].add(drawn)

    def quote(self, context: workflow.Context, _: None) -> None:
        """Only a cancel ends it."""
        context.wait_for("never")

    def claim(self, context: workflow.Context, number: int) -> None:
        def pay(_: str) -> None:
            if not context.id.endswith("~2"):
                raise workflow.TerminalError("refused")

        self._draw(context, number, "assessment")
        context.step("pay", pay)
        self._draw(context, number, "payout")

    def restart(self, client: metalog.Client, number: int) -> None:
        """A trim may take the failed workflow first. Otherwise its copy must get to the payout."""
        id = f"flow/claim/{number}"
        with contextlib.suppress(metalog.MetalogError, TimeoutError):
            workflow.start(client, id, number)
            with contextlib.suppress(workflow.TerminalError):
                workflow.result(client, id, timeout=1)
            workflow.restart(client, id, force=True)
            self._restarted.append(number)

    def place(self, client: metalog.Client, number: int) -> None:
        """Each payment but the last is sent twice. After the last, the workflow may end and be forgotten."""
        id = f"flow/order/{number}"
        insist(workflow.start, client, id, number, fair_key=str(number % 3), labels=_labels_of(number))
        self.started.append(number)
        for payment in sorted([*range(PAYMENTS), *range(PAYMENTS - 1)]):
            try:
                insist(workflow.signal, client, id, "payment", payment, id=str(payment))
            except metalog.IdReused as error:
                if payment < PAYMENTS - 1 or "is forgotten" not in str(error):
                    raise

    def unfinished(self) -> list[int]:
        with self._lock:
            unpaid = [number for number in self._restarted if not self._seen[number]["payout"]]
            return unpaid + [number for number in self.started if not self._seen[number]["deliver"]]

    def breaches(self, scheduled: range) -> Iterator[str]:
        for second in scheduled:
            if len(self.ticks[second]) != 1:
                yield f"the schedule started {len(self.ticks[second])} workflows for the time {second}"
        for number in self.started + self._restarted:
            seen = self._seen[number]
            expected = {what: seen.get("label", set()) for what in ("child's result", "child's signal")}
            expected |= {"woke early": {False}, "payments": {tuple(range(PAYMENTS))}}
            for what in list(seen):
                if len(seen[what]) != 1 or seen[what] != expected.get(what, seen[what]):
                    yield f"order {number} saw {seen[what]} as its {what}"


def _labels_of(number: int) -> dict[str, str]:
    return {"lot": str(number % LOTS)}


def inspect_lot(client: metalog.Client, lot: int) -> None:
    """An operator's retries may come at any time, and must change nothing."""
    with contextlib.suppress(metalog.MetalogError):
        ended = (row.id for row in workflow.list(client, "flow/", state="ended", labels=_labels_of(lot)))
        for ids in workflow.retry_all(client, "flow/", labels=_labels_of(lot)), list(ended):
            if len(set(ids)) < len(ids) or any(
                int(id.removeprefix("flow/order/")) % LOTS != lot for id in ids
            ):
                raise Failed(f"lot {lot} was listed as {ids}")


def insist(call: Callable[..., Any], *arguments: Any, **options: Any) -> Any:
    deadline = time.monotonic() + PATIENCE_S
    while True:
        try:
            return call(*arguments, **options)
        except metalog.MetalogError as error:
            if time.monotonic() > deadline:
                raise Failed(f"{call.__name__} of {arguments[1]} never succeeds: {error}") from None
            time.sleep(REST_S)


def serve(cluster: Cluster, client: metalog.Client, functions: list[Callable[..., Any]]) -> str:
    logging.disable()
    host = cluster.network.router(1) if cluster.sandboxed else "127.0.0.1"
    server = Server((host, 0), Quiet)
    server.set_app(workflow.wsgi_app(client, {f"flow/{it.__name__}/": it for it in functions}))
    threading.Thread(target=server.serve_forever, daemon=True).start()
    cluster.add_function("flow/", url := f"http://{host}:{server.server_port}/")
    return url


def reconfigure(client: metalog.Client, url: str, turn: int) -> None:
    """As a deploy would. The schedule's times stay the same."""
    with contextlib.suppress(metalog.MetalogError):
        workflow.set_limit(client, "flow/", "carrier", concurrency=4 + turn % 3, per_second=100 + turn % 2)
        workflow.register(client, "flow/label/", url) if turn % 2 else workflow.unregister(
            client, "flow/label/"
        )
        workflow.schedule(client, TICKS, "* * * * * *", fair_key=str(turn))


def end_schedule(client: metalog.Client) -> int:
    """Gives a time up to which it has caught up."""

    def last_time(client: metalog.Client, prefix: str) -> int:
        return max((it.last or 0 for it in workflow.schedules(client, prefix)), default=0) // 1000

    now, deadline = int(time.time()), time.monotonic() + PATIENCE_S
    while insist(last_time, client, TICKS) < now:
        if time.monotonic() > deadline:
            raise Failed("the schedule has stopped")
        time.sleep(REST_S)
    insist(workflow.unschedule, client, TICKS)
    return now


def await_ends(cluster: Cluster, client: metalog.Client, orders: Orders) -> None:
    def listing(client: metalog.Client, prefix: str) -> list[object]:
        return [*workflow.unfinished(client, prefix), *workflow.list(client, prefix)]

    deadline = time.monotonic() + PATIENCE_S
    while left := [*orders.unfinished(), *insist(listing, client, "flow/")]:
        cluster.require_no_crash()
        if time.monotonic() > deadline:
            raise Failed(f"{len(left)} workflows were left behind, such as {left[:3]}")
        time.sleep(0.5)


def run_faults(
    cluster: Cluster, arguments: argparse.Namespace, plot: type[random_faults.Rounds] = random_faults.Rounds
) -> None:
    rounds = plot(cluster, arguments)
    flags = dict(zip(cluster.client.target[::2], cluster.client.target[1::2], strict=True))
    client = metalog.Client(flags["--endpoint"], token=flags.get("--token"), ca_file=flags.get("--ca"))
    orders, numbers, closed = Orders(), itertools.count(), threading.Event()
    url = serve(cluster, client, [orders.order, orders.label, orders.tick, orders.claim, orders.quote])
    first_tick = insist(workflow.schedule, client, TICKS, "* * * * * *").next // 1000

    def place_orders() -> None:
        while not closed.wait(REST_S):
            orders.place(client, next(numbers))

    def inspect() -> None:
        """A retry would hide a lost wake-up, so the other lots get none."""
        while not closed.wait(1):
            inspect_lot(client, 0)

    def operate() -> None:
        for turn in itertools.takewhile(lambda _: not closed.wait(REST_S), itertools.count(1)):
            reconfigure(client, url, turn)
            orders.restart(client, -turn)
            insist(workflow.start, client, f"flow/quote/{turn}", labels={"quote": str(turn)})
            insist(workflow.cancel_all, client, "flow/", labels={"quote": str(turn)})

    erasing = ["--erase"] if arguments.erase else []
    load = Recorder(cluster.client, arguments.seed, arguments.rate, "--keep", str(arguments.keep), *erasing)
    with ThreadPoolExecutor(STARTERS + 2) as pool:
        starters = [pool.submit(place_orders) for _ in range(STARTERS)] + [
            pool.submit(inspect),
            pool.submit(operate),
        ]
        try:
            rounds.run(load.require_running)
            closed.set()
            for starter in starters:
                starter.result()
            load.finish()
        finally:
            closed.set()
            load.abandon()
    log(f"{rounds.counts.total()} faults: {dict(sorted(rounds.counts.items()))}")
    check(cluster.client, partial=True)
    scheduled = range(first_tick, end_schedule(client) + 1)
    await_ends(cluster, client, orders)
    log(f"{len(orders.started)} orders and {len(scheduled)} scheduled starts: {dict(orders.counts)}")
    if breaches := list(orders.breaches(scheduled)) or ([] if orders.started else ["no order was placed"]):
        raise Failed("\n".join(breaches[:20]))


def main() -> int:
    arguments = random_faults.parser_for(__doc__).parse_args()
    return open_cluster(arguments, lambda cluster: run_faults(cluster, arguments))


if __name__ == "__main__":
    sys.exit(main())
