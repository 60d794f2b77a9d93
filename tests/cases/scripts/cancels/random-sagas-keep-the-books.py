"""Drawn sagas keep a bank's books right. Each call goes to any SDK and any version of the code, and some go
to two. Sagas are cancelled and processes killed. After each batch, its IDs are forgotten and used again with
other keys. Every fifth batch has a restore. `--workflows N` and `--seed N` choose another run.
With `--stops`, half of the cancels stop steps, and half of the cancelled sagas have faulty code.
"""

import json
import random
import sys
import threading
import time
from collections import Counter

import metalog
from kit.case import option, scratch, until, verdict
from kit.sagas import VERSIONS, draw_plan, leaves_of, problems_with, repeats_in, source_of
from kit.workflows import World
from metalog import workflow

WORKFLOWS, TIMEOUT = option("--workflows", 60), 8
BATCH = min(WORKFLOWS // 2, 100)
draw, counts, problems = random.Random(option("--seed", 1)), Counter(), []


def timed_out(id):
    """The payments of an overdue run that had a call open for a whole timeout before the first undo."""
    records = {it.id: it for it in w.client.records(id)} if id in w.overdue else {}
    claims = [(it, json.loads(it.data)) for it in records.values() if it.id.startswith("call/")]
    undone_at = min((it.time for it, claim in claims if claim["step"].startswith("step/$undo")), default=0)
    return {
        claim["step"].removeprefix("step/").removeprefix("new ")
        for it, claim in claims
        if it.id.replace("call", "called") not in records and it.time + 1000 * TIMEOUT <= undone_at
    }


class Order:
    def __init__(self, number, has_restore):
        sdks = ["py+aio+ts", "aio+ts", "aio+ts", "aio"][number % BATCH % 4]
        self.id, self.name = f"any/saga/{sdks}/{number % BATCH}", f"order{number}"
        self.plan = draw_plan(draw, overlaps="py" not in sdks)
        self.input = {"name": self.name, "plan": self.plan, "is_lossy": draw.random() < 0.5}
        self.input["has_groups"] = sdks == "aio"
        # A renamed step repeats an effect whose claim a restore has lost.
        self.input["may_rename"] = not has_restore
        self.events = [name for do, name, *_ in leaves_of(self.plan) if do == "wait"]
        self.events += ["cancel"] * (draw.random() < 0.4)
        draw.shuffle(self.events)
        self.sent, self.has_lost_records = 0, False
        may_stop = "--stops" in sys.argv and "cancel" in self.events
        self.stops_steps = may_stop and draw.random() < 0.5
        if may_stop and draw.random() < 0.5:
            self.plan = self.input["plan"] = [
                draw.choice(["in turn", "at once"][: 1 + ("py" not in sdks)]),
                [self.plan, ["decline", "bug"]],
            ]
            self.input["faulty"] = self.name

    def start(self):
        workflow.start(w.client, self.id, self.input, key=self.name)

    def send(self, count):
        for event in self.events[self.sent : self.sent + count]:
            if event == "cancel":
                workflow.cancel(w.client, self.id, stop_steps=self.stops_steps)
            else:
                w.signal(self.id, event, name=event)
        self.sent += count

    def family(self):
        """The ID, name and plan of each of its workflows that has begun."""
        children = [it[1:] for it in leaves_of(self.plan) if it[0] == "child"]
        others = [(f"{self.id}/{name}", f"{self.name}/{name}", plan) for name, plan in children]
        return [it for it in [(self.id, self.name, self.plan), *others] if w.show(it[0])]

    def has_ended(self):
        return w.has_ended(self.id) and all(w.has_ended(id) for id, *_ in self.family())

    def stop_if_faulty(self):
        """Code that fails after it has gone on from its cancel waits for an operator."""
        status = "faulty" in self.input and w.show(self.id)
        if status and status.error and not status.step and "close" in status.steps:
            self.stops_steps = workflow.cancel(w.client, self.id, stop_steps=True) or self.stops_steps

    def check(self):
        for id, name, plan in self.family():
            books, state = w.bank.effects(name), w.show(id).state
            counts.update([state, *(it.split()[0] for it in books)])
            counts["given up"] += "workflow/gave_up" in w.ids(id)
            calls = (it for it in w.client.records(id) if it.id.startswith("call/"))
            claims = Counter(json.loads(it.data)["step"] for it in calls)
            # What it did after the backup is unknown to its history, so only its keys can protect it.
            # Code that fails at once has `close` as its first step, which an early cancel stops.
            must_close = not self.stops_steps and (books or "faulty" not in self.input)
            found = problems_with(books, claims, plan, state == "completed", timed_out(id), must_close)
            if found := list(repeats_in(books) if self.has_lost_records else found):
                problems.append(f"{name} is {state}: {found}. Plan: {plan}. Books: {books}. Log: {w.ids(id)}")


class Platform(World):
    def __init__(self):
        super().__init__(set=f"dispatcher.timeout={TIMEOUT}s")
        self.flags += ["--set", "retention.chosen_ids=0"]  # Each batch uses the last one's IDs again.
        self.pool, self.overdue = {}, set()
        self.bank.slowest = 0.15

    def deploy(self, sdk, version):
        self.pool[sdk, version] = self.serve(sdk, source_of(sdk, version), prefix="any")

    def route(self, id, headers, body):
        fitting = [it for (sdk, _), it in self.pool.items() if sdk in id]
        if random.random() < 0.15:
            counts["twins"] += 1
            threading.Thread(target=self.timed, args=(random.choice(fitting), headers, body)).start()
        return self.timed(random.choice(fitting), headers, body)

    def timed(self, process, headers, body):
        began, answer = time.monotonic(), self.forward(process, headers, body)
        if time.monotonic() - began > TIMEOUT:
            self.overdue.add(json.loads(body)["id"])
        return answer

    def restore(self, backup):
        self.run("down")
        self.run("restore", backup)
        self.run("up")
        self.run("functions", "resume")
        self.client = metalog.Client(self.addresses)


def disturb(orders):
    for index, order in enumerate(orders):
        order.start()
        time.sleep(draw.random() / 50)
        for earlier in orders[max(index - 2, 0) : index + 1]:
            earlier.send(draw.random() < 0.4)
        if draw.random() < 0.08:
            w.pool[victim := draw.choice(sorted(w.pool))].kill()
            w.deploy(*victim)
            counts["crashes"] += 1


def run_batch(first, has_restore):
    orders = [Order(first + n, has_restore) for n in range(BATCH)]
    half = len(orders) // 2
    disturb(orders[:half])
    if has_restore:
        settled = {order for order in orders if order.has_ended()}
        w.run("backup", backup := scratch())
    disturb(orders[half:])
    if has_restore:
        w.restore(backup)
        counts["restores"] += 1
        for order in set(orders) - settled:
            order.sent, order.has_lost_records = 0, True
            order.start()
            counts["only checked for repeats"] += 1
    for order in orders:
        order.send(len(order.events))

    def all_have_ended():
        live[:] = [order for order in live if not order.has_ended()]
        for order in live:
            order.stop_if_faulty()
        for id, *_ in (it for order in live for it in order.family()):
            if w.show(id).state == "retrying":
                w.cli("workflows", "retry", id)
        return not live

    live = list(orders)
    until(all_have_ended, 120)
    problems.extend(
        f"{id} is {w.describe(id)}: {plan} {w.ids(id)}" for it in live for id, _, plan in it.family()
    )
    for order in set(orders) - set(live):
        order.check()
    w.trim(forget=True)


with Platform() as w:
    for sdk in "py", "aio", "ts":
        for version in VERSIONS:
            w.deploy(sdk, version)
    for first in range(0, WORKFLOWS, BATCH):
        if not problems:
            run_batch(first, has_restore=first // BATCH % 5 == 1)
    print(*problems, sep="\n")
    verdict(not problems, f"{len(problems)} problems, with {dict(counts)}")
