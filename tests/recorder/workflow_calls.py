"""Workflows that the cluster calls in two processes, which get killed and paused, and the rules for what a
mock bank sees of them.

The bank is the record itself: it takes each key once, and a refund voids the charge's key, also if the charge
comes later.
"""

import calendar
import contextlib
import itertools
import json
import os
import random
import signal
import socketserver
import subprocess
import sys
import threading
import time
from functools import partial
from wsgiref.simple_server import WSGIRequestHandler, WSGIServer, make_server

from model import NEVER, group, may_apply

now = time.monotonic
PREFIXES, HOST = ["xw/a/", "xw/b/"], "198.18.1.1"


def serve(folder, port, code, token, *engines):
    sys.path.insert(0, os.path.abspath("clients/python/src"))
    import metalog
    import object_calls
    from metalog import workflow

    out = os.open(f"{folder}/server{port}.history", os.O_WRONLY | os.O_APPEND | os.O_CREAT)

    def write(**event):
        return os.write(out, json.dumps(event).encode() + b"\n")

    sdk = metalog.Client(
        [f"tls://{ip}:7400" for ip in engines],
        token=token,
        ca_file=folder + "/ca.pem",
        timeout=random.choice([0.5, 3]),
    )
    state, _ = object_calls.state_for(sdk, write)

    def order(context, plan):
        run, plan = os.urandom(4).hex(), dict(plan, nonce=plan["nonce"] or context.id[5:])

        def note(op, **more):
            return write(
                op="flow." + op,
                flow=context.id,
                nonce=plan["nonce"],
                round=plan["round"],
                run=run,
                server=port,
                t1=now(),
                **more,
            )

        def bank(name, key, **more):
            random.random() < 0.05 and 1 / 0
            note("bank", name=name, key=key, **more)
            time.sleep(random.choice([0, 0, 0.01, 0.2]))
            random.random() < 0.05 and 1 / 0
            return os.urandom(4).hex()

        def saw(name, value):
            note("saw", name=name, value=value)
            return value

        def decline(key):
            raise workflow.TerminalError("declined")

        def refuse(name, key):
            note("bank", name=name, key=key)
            raise OSError("the bank is closed")

        def flaky(name, key):
            note("bank", name=name, key=key)
            if random.random() < 0.5:
                raise random.choice([OSError("flaky"), workflow.RetryAfter(0.3)])
            return os.urandom(4).hex()

        def put_back(key, done):
            note("put back", key=done.key, value=done.value)

        got = list(plan["got"])
        for n, what in enumerate(plan["steps"]):
            name = f"{what} {n}"
            if what == "charge":
                saw(
                    name,
                    context.step(
                        name,
                        partial(bank, name),
                        undo=lambda key, done, name=name: bank("undo " + name, key, voids=done.key),
                        limit="bank" if n % 2 else None,
                    ),
                )
            elif what == "once":
                try:
                    saw(name, context.step(name, partial(bank, name), attempts=1))
                except workflow.Cancelled:
                    raise
                except workflow.TerminalError:
                    saw(name, "gave up")
            elif what == "flaky":
                saw(name, context.step(name, partial(flaky, name), backoff=(0.2, 0.8)))
            elif what == "stock":
                saw(
                    name,
                    context.apply(
                        name,
                        state,
                        "stock",
                        dict(id=f"{plan['nonce']}/{plan['round']}/{name}", key="stock"),
                        undo=put_back,
                    ),
                )
            elif what == "sleep":
                began = saw(name, context.step(name, lambda key: now()))
                context.sleep(name, 0.5)
                note("slept", seconds=now() - began)
            elif what == "wait":
                got.append(saw(name, context.wait_for("money")))
            elif what == "hurry":
                try:
                    got.append(saw(name, context.wait_for("tip", timeout=0.4)))
                except workflow.WaitTimeout:
                    saw(name, None)
            elif what == "child":
                child = dict(
                    nonce=f"{plan['nonce']}.{plan['round']}.{n}",
                    round=0,
                    got=[],
                    steps=["charge", "tell"],
                    parent=context.id,
                )
                saw(name, context.child(PREFIXES[n % 2] + child["nonce"], child))
                saw(name + " told", context.wait_for("told")) == child["nonce"] or note("wrong signal")
            elif what == "tell":
                saw(name, context.signal(plan["parent"], "told", plan["nonce"]))
            elif what == "patch":
                is_new = code == "new" and context.patched(name)
                is_new and context.step(f"fee {n}", partial(bank, f"fee {n}"))
                path = saw(name, context.step(name, lambda key, is_new=is_new: is_new))
                path == is_new or note("wrong path", name=name)
            elif what == "stuck":
                context.step(name, partial(refuse, name), backoff=(0.2, 1) if n % 2 else None)
            elif what == "drain":
                context.close_signals()
                note("closed")
                with contextlib.suppress(workflow.WaitTimeout):
                    while True:
                        got.append(context.wait_for("tip", timeout=0))
                saw(name, got[:])
                context.sleep(name, 0.3)
            elif what == "checkpoint":
                saw(name, None)
                return workflow.Checkpoint(
                    dict(plan, round=plan["round"] + 1, got=got, steps=plan["steps"][n + 1 :])
                )
            else:
                context.step(name, decline)
        return dict(nonce=plan["nonce"], got=got)

    class Server(socketserver.ThreadingMixIn, WSGIServer):
        daemon_threads, request_queue_size = True, 256

    class Quiet(WSGIRequestHandler):
        def log_message(*_):
            return None

    make_server(
        HOST, int(port), workflow.wsgi_app(sdk, dict.fromkeys(PREFIXES, order)), Server, Quiet
    ).serve_forever()


class Servers:
    def __init__(self, c, caller):
        from metalog import workflow

        self.c, self.processes = c, {}
        self.codes = ["old", "new"] if c.shape["deploys"] else ["new"]
        for n, prefix in enumerate(PREFIXES):
            self.start(n)
            workflow.register(
                caller.sdk, prefix, f"http://{HOST}:{8000 + n}/", call_timeout=3, concurrency=16
            )
            workflow.schedule(
                caller.sdk,
                prefix + "cron/",
                "* * * * * *",
                dict(nonce=None, round=0, got=[], steps=["charge", "stock"] * n),
            )
        for prefix, n in itertools.product(PREFIXES * c.shape["versions"], range(2)):
            url = f"http://{HOST}:{8000 + n}/"
            workflow.register(
                caller.sdk, prefix, url, call_timeout=3, concurrency=16, version=str(n), share=33
            )
        workflow.set_limit(caller.sdk, "xw/", "bank", concurrency=3 if c.shape["places"] < 8 else 16)

    def start(self, n):
        with open(f"{self.c.dir}/server{n}.log", "a") as log:
            self.processes[n] = subprocess.Popen(
                [
                    *dict(
                        python=[sys.executable, __file__],
                        typescript=["node", os.path.dirname(__file__) + "/server.mjs"],
                    )[random.choice(self.c.shape["languages"])],
                    self.c.dir,
                    str(8000 + n),
                    random.choice(self.codes),
                    self.c.token,
                    *self.c.engines[:: 1 - 2 * n],
                ],
                stdout=log,
                stderr=log,
            )

    def restart(self, n):
        self.processes[n].kill()
        self.processes[n].wait()
        self.start(n)

    def deploy(self):
        """Until now each start was of the old code or the new."""
        if self.codes != ["new"]:
            self.codes = ["new"]
            [self.restart(n) for n in range(2)]

    def disturb(self, rng, note, end):
        while now() < end - 3:
            time.sleep(rng.choice([1, 3]))
            n, kind, span = (
                rng.randrange(2),
                rng.choice(["kill function", "pause function"]),
                rng.choice([0.2, 1, 4]),
            )
            note(op="weather", kind=kind, nodes=[n], span=span)
            if kind == "kill function":
                self.restart(n)
            else:
                self.processes[n].send_signal(signal.SIGSTOP)
                time.sleep(span)
                self.processes[n].send_signal(signal.SIGCONT)

    def close(self):
        [process.kill() for process in self.processes.values()]


def run(c, seed, shared):
    """Starts, signals and cancels workflows. Each call is repeated with its ID until it has an answer."""
    from log_calls import Caller
    from metalog import workflow

    def work(me):
        rng = me.rng

        def surely(op, action, **args):
            for _ in range(40):
                if me.proxied and rng.random() < 0.05:
                    me.due = rng.choice([0.2, 1.2, 3, 7])
                    me.order_delay(rng.randrange(3))
                if (
                    not (e := me.record("flow." + op, action, flow=id, **args)).get("retry")
                    and e.get("outcome") != "unknown"
                ):
                    break

        while not shared.stop.value:
            me.count += 1
            nonce = f"{me.name}-{me.count}"
            id, steps = (
                rng.choice(PREFIXES) + nonce,
                rng.choices(
                    [
                        "charge",
                        "charge",
                        "charge",
                        "once",
                        "stock",
                        "stock",
                        "sleep",
                        "wait",
                        "wait",
                        "hurry",
                        "child",
                        "checkpoint",
                        "patch",
                        *["flaky"] * ("upgrade" not in c.shape),
                        *["fan", "fan", "race"] * (c.shape["languages"] == ["typescript"]),
                    ],
                    k=rng.choice([2, 4, 7]),
                ),
            )
            # A cluster that is being upgraded may not know these two yet.
            last = rng.choice([[], [], ["fail"], *[["stuck"], ["drain"]] * ("upgrade" not in c.shape)])
            plan = dict(nonce=nonce, round=0, got=[], steps=steps + last)
            signals = [
                (event, f"{event}{n}")
                for event, what in (("money", "wait"), ("tip", "hurry"))
                for n in range(steps.count(what) + steps.count("race") * (what == "hurry"))
            ]
            actions = (
                signals + rng.sample(signals, len(signals) // 2) + [("cancel", None)] * (rng.random() < 0.25)
            )
            actions += [("move", rng.choice("01")), ("share", rng.choice("01"))] * (
                c.shape["versions"] and rng.random() < 0.4
            )
            rng.shuffle(actions)
            actions.insert(rng.choice([0, 0, 0, 1]), ("start", None))
            actions.insert(rng.randrange(len(actions) + 1), ("list", None))
            if last == ["stuck"]:
                actions += [("idle", None)] * rng.choice([0, 5, 15]) + [("stop", None)]
            elif last == ["drain"]:  # Further signals race with the closing.
                extra = [("tip", f"extra{n}") for n in range(6)]
                if "child" not in steps and rng.random() < 0.4:  # A child's signal would be refused too.
                    extra.insert(rng.randrange(6), ("close", None))
                actions += extra + rng.sample(extra, 2)
            for what, value in actions:
                if what == "start":
                    surely(what, partial(workflow.start, me.sdk, id, plan), plan=plan)
                elif what == "list":
                    me.record("flow.list", lambda: [row.id for row in workflow.list(me.sdk, "xw/")])
                elif what == "move":
                    surely(what, partial(workflow.move, me.sdk, id, value), to=value)
                elif what == "share":
                    surely(what, partial(workflow.set_share, me.sdk, id[:5], value, 100))
                elif what == "cancel":
                    surely(what, partial(workflow.cancel, me.sdk, id), stop_steps=False)
                elif what == "stop":
                    surely("cancel", partial(workflow.cancel, me.sdk, id, stop_steps=True), stop_steps=True)
                elif what == "close":
                    surely(what, partial(workflow.close_signals, me.sdk, id))
                elif what != "idle":
                    surely("signal", partial(workflow.signal, me.sdk, id, what, value, id=value), value=value)
                time.sleep(rng.choice([0, 0.02, 0.3]))

    failed = threading.Event()
    threading.excepthook = lambda problem: (threading.__excepthook__(problem), failed.set())
    threads = [
        threading.Thread(
            target=work,
            args=(Caller(c, f"f{n}", seed, shared, proxied=(58 + n) * bool(n % 2 and c.shape["delays"])),),
        )
        for n in range(4)
    ]
    [t.start() for t in threads]
    [t.join() for t in threads]
    sys.exit(failed.is_set())


def finish(c, caller):
    """Waits until every workflow has ended. Failed calls may be a minute apart."""
    from metalog import workflow

    time.sleep(3)
    [workflow.unschedule(caller.sdk, prefix + "cron/") for prefix in PREFIXES]
    time.sleep(0.5)
    end = now() + 80
    while (left := list(workflow.unfinished(caller.sdk, "xw/"))) and now() < end:
        time.sleep(0.5)
    caller.write(op="flow.left", left=[repr(it)[:1500] for it in left], seconds=now() - end + 80, t1=now())


def finish_restored(c, sdk):
    """Gives the restored workflows the signals and stops that they wait for. Returns those that don't end."""
    from metalog import workflow

    [workflow.unschedule(sdk, prefix + "cron/") for prefix in PREFIXES]
    c.cli("functions", "resume")
    end = now() + 80
    while (left := list(workflow.unfinished(sdk, "xw/"))) and now() < end:
        [workflow.signal(sdk, it.id, "money") for it in left if "money" in (it.events or [])]
        for it in left:
            if "the bank is closed" in str(workflow.show(sdk, it.id)):
                workflow.cancel(sdk, it.id, stop_steps=True)
        time.sleep(0.3)
    return left[:3]


def repeats_a_forgotten_signal(c, e, records):
    """The error names that signal's record, and a forgetting may have passed the workflow's end."""
    first = next((r["seq"] for r in records if r["id"] == "signal/" + e["value"]), None)
    end = next((r["seq"] for r in records if r["id"] == "result"), None)
    if first != e["seq"] and not c.in_gap(e["seq"] - 1, e["seq"]):
        return False
    return (end or c.gaps) and c.may_forget(end or e["seq"]) < e["t1"]


def check_cancels(need, cancels, banks, saws, ended):
    """`ended` is a time by which the workflow had its result, if it has one."""
    first_seen = {}
    for e in sorted(saws, key=lambda e: -e["t1"]):
        first_seen[e["round"], int(e["name"].split()[1])] = e["t1"]
    for e in banks:
        what, n = e["name"].split()[0], int(e["name"].split()[-1])
        # No run can begin a step before one has seen the outcome of the step before it.
        begun = first_seen.get((e["round"], n - 1), 0)
        for cancel in cancels if what != "undo" else []:
            if cancel.get("ok") and (cancel["stop_steps"] or what.startswith("charge")):
                promise = "W24" if what.startswith("charge") else "W33"
                need(
                    begun < cancel["t1"], promise, "a step that began after its cancel was called", e, cancel
                )
    if ended and any(e["name"].startswith("stuck") for e in banks):
        stops = [e for e in cancels if e["stop_steps"] and may_apply(e) and e["t0"] < ended]
        need(stops, "W23", "a plain step was given up without stop_steps", banks[-1], cancels)


def check_closing(need, signals, closings, got, kept_until):
    """`got` is what a workflow took that drained its signals. Once its end is trimmed, answers say less."""
    closed = min((e["t1"] for e in closings), default=NEVER)
    for value, calls in group(signals, lambda e: e["value"]).items():
        for e in calls:
            if "ok" in e and e["t1"] < kept_until:
                need(
                    e["ok"] == (value in got),
                    "W32 (drained)",
                    "a signal isn't either taken or refused",
                    e,
                    got,
                )
        if min(e["t0"] for e in calls) > closed:
            need(value not in got, "W32 (closed)", "a signal was taken after the closing", calls, closings)


def check_pauses(need, records):
    """No claim of a step follows the start of its pause sooner than that pause's length."""
    for at, r in enumerate(records):
        round, is_pause, rest = r["id"].partition("pause/")
        if is_pause:
            claims = [x for x in records[at:] if x["id"].startswith(f"{round}call/{rest[:16]}")]
            claims = [x for x in claims if not json.loads(x["data"]).get("stop")]  # Those call nothing.
            fields = json.loads(r["data"])
            need(75 <= fields["ms"] <= 1000, "W31", "a pause's length is outside its backoff", r)
            if claims:
                need(
                    claims[0]["time"] >= r["time"] + fields["ms"] - 5,
                    "W31",
                    "a call in a pause",
                    r,
                    claims[0],
                )


def check(c):
    def need(holds, promise, what, *subjects):
        c.met[promise] += 1
        holds or c.breaches.append((promise, f"{what}: {subjects}"))
        return holds

    def by_flow(op):
        return group(c.ops["flow." + op], lambda e: e["flow"])

    records, starts, signals, cancels, banks, saws, put_backs, moves = map(
        by_flow, ("record", "start", "signal", "cancel", "bank", "saw", "put back", "move")
    )
    closings = group(
        c.ops["flow.closed"] + [e for e in c.ops["flow.close"] if e.get("ok")], lambda e: e["flow"]
    )
    for e in c.ops["flow.wrong path"]:
        # Old code may replay a patched history, but must then stop before it calls anything.
        later = [x for x in banks[e["flow"]] if x["run"] == e["run"] and x["t1"] > e["t1"]]
        need(not later, "W16/W17", "a run went on along another path than the recorded one", e, later)
    for e in c.ops["flow.left"]:
        need(not e["left"], "D1/W2", "workflows didn't end", e)
    for e in c.ops["flow.slept"] if not c.shape["clocks"] else []:
        need(e["seconds"] > 0.45, "W7", "a sleep of 0.5 s was shorter", e)
    for e in c.ops["flow.wrong signal"]:
        need(False, "W8", "a child's signal came twice", e)
    for e in c.ops["flow.start"] + c.ops["flow.signal"] + c.ops["flow.cancel"] + c.ops["flow.close"]:
        if e["op"] == "flow.signal" and e.get("error") == "id_reused":
            need(
                repeats_a_forgotten_signal(c, e, records[e["flow"]]),
                "W4 (forgotten)",
                "a signal's ID is refused, and no forgotten workflow had it",
                e,
            )
        elif e["op"] == "flow.close" and "no workflow with this ID" in e.get("message", ""):
            end = next((r["seq"] for r in records[e["flow"]] if r["id"] == "result"), None)
            is_forgotten = c.may_forget(end) < e["t1"] if end else c.gaps
            need(is_forgotten, "W5 (forgotten)", "a workflow that wasn't forgotten is unknown", e)
        elif "error" in e:
            need(
                e["error"] in ("unavailable", "overloaded", "disk_full", "trimmed"),
                "K2 (workflows)",
                "an unexpected error",
                e,
            )
    spans = {
        flow: [
            next((r["seq"] for r in some if r["id"] == id), 1 << 62) for id in ("workflow/start", "result")
        ]
        for flow, some in records.items()
    }
    for e in c.ops["flow.list"] if not c.gaps else []:
        if "ok" in e:
            lacking = [
                flow
                for flow, (start, end) in spans.items()
                if start <= c.floor(e["t0"]) and end > c.ceiling(e["t1"]) and flow not in e["ok"]
            ]
            stale = [
                flow
                for flow in e["ok"]
                if spans.get(flow, [0, 1 << 62])[1] <= c.floor(e["t0"])
                and sum(r["id"] == "input" for r in records[flow]) == 1
            ]
            need(
                not lacking and not stale, "D9", f"a list lacks {lacking}, or has {stale} after their ends", e
            )
    for prefix in PREFIXES if not c.gaps and not c.shape["clocks"] else []:
        times = sorted(
            calendar.timegm(time.strptime(flow[-20:], "%Y-%m-%dT%H:%M:%SZ"))
            for flow in records
            if flow.startswith(prefix + "cron/2")
        )
        for a, b in itertools.pairwise(times):
            need(b == a + 1, "D17/D19", "a schedule skipped times", prefix, a, b)
    for flow in set(records) | set(starts):
        inputs, results = ([r for r in records[flow] if r["id"] == id] for id in ("input", "result"))
        if len(inputs) > 1:  # Its tag was forgotten between two starts.
            need(
                "upgrade" in c.shape  # Chosen IDs count only from the finalizing on.
                and len(starts[flow]) > 1
                and inputs[1]["t1"] > c.window_after(c.passed_after(inputs[0]["seq"])),
                "W3/W8/D17",
                "a workflow began twice",
                inputs,
                starts[flow],
            )
            continue
        need(
            sum(e.get("ok") is True for e in starts[flow]) <= 1 or c.gaps,
            "W3",
            "two starts were told that they began it",
            starts[flow],
        )
        need(len(results) <= 1, "W1", "two results", results)
        check_pauses(need, records[flow])
        for id, some in group(records[flow], lambda r: r["id"]).items():
            if id.startswith(("signal/money", "signal/tip", "signal/extra")) and "upgrade" not in c.shape:
                need(len(some) == 1, "W4/L26", "a signal's ID made two records", some)
        if len({e.get("ts") for e in saws[flow]}) > 1:
            c.met["W2 (both SDKs)"] += 1
        for _step, seen in group(saws[flow], lambda e: (e["round"], e["name"])).items():
            need(
                len({json.dumps(e["value"], sort_keys=True) for e in seen}) == 1,
                "W1/W14",
                "runs saw different outcomes",
                seen,
            )
        if c.shape["versions"] and starts[flow]:  # A schedule's first workflows may come before the versions.
            for some in group(banks[flow] + saws[flow], lambda e: e["round"]).values():
                need(
                    len({e["server"] for e in some}) == 1 or any(map(may_apply, moves[flow])),
                    "D20",
                    "two versions ran one round of a workflow that nobody moved",
                    some[0],
                    some[-1],
                )
        calls = group(banks[flow], lambda e: (e["round"], e["name"]))
        for e in saws[flow]:
            e["name"].startswith("patch") and need(
                e["value"] == ((e["round"], e["name"].replace("patch", "fee")) in calls),
                "W17",
                "the new path's step was called on the old path, or skipped on the new",
                e,
            )
        check_cancels(
            need, cancels[flow], banks[flow], saws[flow], results and c.ordered_by(results[0]["seq"])
        )
        for (_, name), some in calls.items():
            need(len({e["key"] for e in some}) == 1, "W1 (keys)", "a step had two keys", some)
            name.startswith("once") and need(
                len(some) == 1, "W12", "a step with attempts=1 was called twice", some
            )
        need(
            len({some[0]["key"] for some in calls.values()}) == len(calls),
            "W18",
            "two steps share a key",
            flow,
        )
        if c.gaps or not c.ops["flow.left"] or c.ops["flow.left"][0]["left"] or c.ops["problem"]:
            continue
        if not results:
            need(
                not inputs and not any("ok" in e for e in starts[flow]),
                "D1/W20",
                "a workflow has no result",
                flow,
                starts[flow],
                records[flow][-3:],
            )
            continue
        need(
            not starts[flow] or any(map(may_apply, starts[flow])),
            "K2 (workflows)",
            "a start that was not applied began it",
            starts[flow],
        )
        result, ended = json.loads(results[0]["data"]), c.ordered_by(results[0]["seq"])
        last_round = sum(r["id"].endswith("checkpoint") for r in records[flow])
        voided = {e["voids"] for e in banks[flow] if "voids" in e}
        cancelled = [e for e in cancels[flow] if e.get("ok") or e.get("outcome") == "unknown"]
        may_close = starts[flow] and "drain" in starts[flow][0]["plan"]["steps"]
        closed = may_close and next((r for r in records[flow] if r["id"] == "workflow/closed"), None)
        for e in signals[flow] + cancels[flow]:
            begun = e["op"] == "flow.signal" or (
                c.ordered_by(inputs[0]["seq"]) < e["t0"] and e is cancels[flow][0]
            )
            last = closed if e["op"] == "flow.signal" and closed else results[0]
            e.get("ok") is False and begun and need(
                c.ordered_after(last["seq"]) < e["t1"], "W5/W27", "false before the end or closing", e, last
            )
            if (
                e.get("ok")
                and e["t0"] > ended
                and (
                    (not c.shape["forgets"] and not c.shape["forget_age"])
                    or e["t1"] < c.window_after(c.ordered_after(results[0]["seq"]))
                )
            ):
                need(
                    any(
                        x["t0"] < ended and x.get("value") == e.get("value")
                        for x in signals[flow] + cancels[flow]
                    ),
                    "W5/W27",
                    "true after the end",
                    e,
                    results,
                )
        if "error" in result:
            need(
                cancelled
                or (starts[flow] and "fail" in starts[flow][0]["plan"]["steps"])
                or "erased or trimmed during" in str(result),
                "W10/W20",
                "it failed with no cause",
                flow,
                result,
                cancels[flow],
            )
            for (round, name), some in calls.items():
                name.startswith("charge") and need(
                    (some[0]["key"] in voided) == (round == last_round),
                    "W28",
                    "a charge's refund is missing, or came after a checkpoint",
                    some,
                    result,
                )
            undos = [(e["t1"], e["run"], int(e["name"].split()[-1])) for e in banks[flow] if "voids" in e]
            need(
                all(a[2] >= b[2] for a in undos for b in undos if a[0] < b[0] and a[1] == b[1]),
                "W28 (order)",
                "undos out of order",
                flow,
                undos,
            )
            stock = [
                id for id in (f"{flow[5:]}/{last_round}/stock {n}" for n in range(8)) if c.counted_ids[id]
            ]
            need(
                len({e["key"] for e in put_backs[flow]}) == len(stock)
                or "erased or trimmed during" in str([r["data"] for r in records[flow]]),
                "O6",
                "what counted wasn't put back",
                flow,
                stock,
                put_backs[flow],
            )
            continue
        need(not voided and not put_backs[flow], "W28", "a workflow that completed was undone", flow, result)
        got, plan = result["value"]["got"], json.loads(inputs[0]["data"])["value"]
        if "drain" in plan["steps"]:
            check_closing(need, signals[flow], closings[flow], got, c.passed_after(results[0]["seq"]))
        need(
            len(got) == len(set(got)) and set(got) <= {e["value"] for e in signals[flow] if may_apply(e)},
            "W4/W18",
            "a signal was taken twice, or never sent",
            flow,
            got,
            signals[flow],
        )
        need(
            sum(name.startswith("charge") for _, name in calls)
            == plan["steps"].count("charge") + 3 * plan["steps"].count("fan"),
            "W1",
            "a charge is missing",
            flow,
            plan,
            list(calls),
        )
        for e in saws[flow]:
            e["name"].startswith("stock") and need(
                c.counted_ids[f"{e['nonce']}/{e['round']}/{e['name']}"] == 1,
                "O6",
                "an operation didn't count once",
                e,
            )


if __name__ == "__main__":
    serve(*sys.argv[1:])
