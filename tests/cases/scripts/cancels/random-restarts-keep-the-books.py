"""Drawn orders keep a bank's books right. They have limits, pauses and up to twelve failures in a row. They
are restarted twice, by force if that is asked for, or cancelled in a pause, beside a sleep or as a copy. Each
call goes to any SDK, and some go to two. `--workflows N` and `--seed N` choose another run. With `--upgrade`,
each order begins under the SDKs of METALOG_OLD_BINARY's checkout, and gets this one's from its cancel or
restart on, or earlier.
"""

import json
import random
import sys
import threading
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from unittest import mock

import kit.workflows
from kit.case import old_binary, option, until, verdict
from kit.orders import LIVES, PYTHON, TS, draw_plan, problems_with, steps_of
from kit.workflows import World
from metalog import MetalogError, workflow

counts, UPGRADES = Counter(), "--upgrade" in sys.argv


class Order:
    def __init__(self, number):
        self.draw = draw = random.Random(f"{option('--seed', 1)} {number}")
        self.sdks = draw.choice([["py", "aio", "ts"], ["aio", "ts"], ["aio", "ts"]])
        self.id = self.name = f"any/order/{number}"
        self.plan = draw_plan(draw, overlaps="py" not in self.sdks)
        self.is_served, self.problems, self.refusals = threading.Event(), [], []
        self.old_calls = draw.choice([1, 2, 4, 1000]) * UPGRADES
        self.old_until_ms = 0  # The old SDKs have the bugs, so what they decide isn't judged.
        steps = steps_of(self.plan)
        sound = [it for it in steps if not any(it["faults"])]
        for it in sound:
            w.bank.fail(f"busy {it['name']}", self.name, draw.choice([0, 0, 0, 1, 7, 8, 12]))
        may_stop = [it for it in sound if it["undo"]]
        self.down = steps[0] if self.plan["sleep"] else draw.choice([*may_stop, None, None])
        if self.down:
            w.bank.fail(f"down {self.down['name']}", self.name)
        self.has_twins = not self.down

    def settle(self, is_reached=lambda _: False):
        """Whether it has ended. A retry spares the cluster's own backoff."""

        def look():
            status = w.show(self.id)
            if status.state == "retrying" and not self.is_down():
                workflow.retry(w.client, self.id)
            return status.state in ("completed", "failed", "cancelled") or is_reached(status)

        self.is_served.set()
        if not until(look, 300, gap=0.25):
            self.problems.append("it is stuck")
        return w.has_ended(self.id)

    def is_down(self):
        return self.down and w.bank.calls[f"down {self.down['name']}", self.name] == 1

    def pause(self):
        pauses = (it for it in w.client.records(self.id) if it.id.startswith("pause/"))
        return next((it for it in pauses if json.loads(it.data)["ms"] == 3_600_000), None)

    def cancel(self):
        self.old_calls = 0
        return workflow.cancel(w.client, self.id)

    def cancel_in_the_pause(self):
        if not self.cancel():  # Another step has failed it meanwhile.
            return
        self.settle()
        counts["cancelled in a pause"] += 1
        calls = w.bank.calls[f"down {self.down['name']}", self.name]
        retries = [it.seq for it in w.client.records(self.id) if it.id.startswith("workflow/retry/")]
        cancel = next(it for it in w.client.records(self.id) if it.id == "workflow/cancel")
        if calls > 1 and max(retries, default=0) < self.pause().seq and self.old_until_ms < cancel.time:
            self.problems.append("its cancel has called a step that had paused")

    def cancel_beside_the_sleep(self):
        """The log shows whether the cancel came in the sleep, and the sleep ended beside the step."""
        self.settle(lambda _: f"sleep/{self.plan['sleep']}" in w.ids(self.id))
        self.cancel()
        records = {it.id: it for it in w.client.records(self.id)}
        due = records[f"sleep/{self.plan['sleep']}"].time + 2000
        until(lambda: w.client.append("clock", "") and w.client.latest("clock").time > due, 60, gap=0.5)
        if not self.settle(lambda _: self.pause()):
            workflow.retry(w.client, self.id)
        self.settle()
        effects, ids = w.bank.effects(self.name), w.ids(self.id)
        if (
            max(records["workflow/cancel"].time, self.old_until_ms) <= due
            and self.pause()
            and "step/s00" in ids
        ):
            counts[f"cancelled beside {self.plan['sleep']}"] += 1
            was_beside = next(it for it in w.client.records(self.id) if it.id == "step/s00").time > due
            if "charge" in effects or (
                self.plan["sleep"] in ("pace", "parcel") and was_beside and "handler" not in effects
            ):
                self.problems.append("the cancel has met the sleep wrongly")

    def restart(self):
        self.is_served.clear()
        self.old_calls = 0
        for force in False, True:
            try:
                self.id = workflow.restart(w.client, self.id, force=force)
                counts["forced restarts" if force else "restarts"] += 1
                return True
            except MetalogError as refusal:
                if "Force it" not in refusal.message:
                    break
                self.refusals.append(refusal.message)
        self.is_served.set()
        return False

    def follow(self):
        w.orders[self.name] = self
        w.start(self.id, self.plan)
        is_closed = not self.plan["sleep"] and self.draw.random() < 0.2
        if is_closed:
            workflow.close_signals(w.client, self.id)
        if self.plan["sleep"]:
            self.cancel_beside_the_sleep()
        for life in range(LIVES):
            if not self.settle(lambda _: self.is_down() and self.pause()) and not self.problems:
                self.cancel_in_the_pause()
            if life + 1 == LIVES or w.show(self.id).state != "failed" or not self.restart():
                break
            if is_closed and w.signal(self.id, "late"):
                self.problems.append("its copy has taken a signal")
            if self.draw.random() < 0.2:
                self.cancel()
        state, books = w.show(self.id).state, w.bank.keys(self.name)
        counts[state] += 1
        self.problems += problems_with(self.plan, books, state, self.refusals)
        if self.problems:
            print(
                f"{self.id} is {w.describe(self.id)}: {self.problems}",
                self.plan,
                books,
                self.refusals,
                w.ids(self.id),
            )
        del w.orders[self.name]
        return bool(self.problems)


class Platform(World):
    def __init__(self):
        super().__init__(set="dispatcher.timeout=8s")
        self.pool, self.orders = {}, {}

    def deploy(self, is_old):
        for sdk in "py", "aio", "ts":
            self.pool[sdk, is_old] = self.serve(sdk, TS if sdk == "ts" else PYTHON, prefix="any")

    def route(self, id, headers, body):
        if not (order := self.orders.get(id.partition("~")[0])):
            return self.forward(self.pool["aio", False], headers, body)
        order.is_served.wait()
        is_old, order.old_calls = order.old_calls > 0, order.old_calls - 1
        counts["old calls"] += is_old
        first, second = (self.pool[random.choice(order.sdks), is_old] for _ in range(2))
        if order.has_twins and random.random() < 0.05:
            threading.Thread(target=self.forward, args=(second, headers, body)).start()
        answer = self.forward(first, headers, body)
        if is_old:
            order.old_until_ms = time.time() * 1000
        return answer


with Platform() as w:
    w.deploy(is_old=False)
    if UPGRADES:
        old = Path(old_binary("0.6.0")).parents[2] / "clients"
        sdks = {"PYTHON_SDK": str(old / "python/src"), "TS_SDK": str(old / "typescript/dist/index.js")}
        with mock.patch.multiple(kit.workflows, **sdks):
            w.deploy(is_old=True)
    workflow.set_limit(w.client, "any/", "bank", concurrency=8)
    with ThreadPoolExecutor(32) as threads:
        wrong = sum(threads.map(lambda it: Order(it).follow(), range(option("--workflows", 100))))
    verdict(not wrong, f"{wrong} orders have problems, with {dict(counts)}")
