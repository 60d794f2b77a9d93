"""IDs that callers choose (L26, L27): signals, keys' operations and starts. Their records are trimmed,
released, erased and forgotten, and they are repeated all through the run, after it, and in each restored log.
"""

import json
import sys
import threading
import time

from model import group, lines_of

now = time.monotonic
BUSY = ("unavailable", "overloaded", "disk_full")


def send(me, kind, tag, id, op="chosen.call"):
    import metalog
    from metalog import workflow

    def action():
        if kind == "signal":
            return not me.sdk.append(tag, '{"event": "e", "value": 1}', id="signal/" + id).duplicate
        if kind == "start":
            return workflow.start(me.sdk, tag, 1)
        ran = me.rng.randbytes(6).hex()
        state = metalog.State(me.sdk, tag.rpartition("/")[0] + "/", lambda n, op: (n + 1, op), initial=0)
        if kind == "apply":
            state.apply(tag.rpartition("/")[2], id, id=id)
            return None  # Only the auditor knows whether it counted now.
        keys = [tag.rpartition("/")[2], "z" + tag[-1]]
        return state.transact(keys, lambda old: ([n + 1 for n in old], ran), id=id) == ran

    return me.record(op, action, kind=kind, name=tag, id=id)


def run(c, seed, shared):
    import metalog
    from log_calls import Caller

    def end(sdk, id):
        query = dict(id=id, force="true", upto=sdk.tail())
        return sdk.call(metalog.request.api("POST", "/v1/workflows/cancel", query))

    def work(me):
        rng, sent = me.rng, []
        while not shared.stop.value:
            x, n = rng.random(), int(now() / 3) % 5 * 3 + rng.randrange(3)
            if x < 0.5 or not sent:
                me.count += 1
                kind, id = (
                    rng.choice(["signal"] * 5 + ["apply", "transact", "start"]),
                    f"{me.name}-{me.count}",
                )
                sent.append((kind, dict(signal=f"xc/s/{n}", start=f"xc/w/{id}").get(kind, f"xc/k/k{n}"), id))
                send(me, *sent[-1])
                if kind == "start":
                    me.record("chosen.end", lambda: end(me.sdk, sent[-1][1]) and 0)
            elif x < 0.96:
                send(me, *rng.choice(rng.choice([sent, sent[-30:]])))
            elif x < 0.98:
                me.record("chosen.end", lambda n=n: me.sdk.release(f"xc/k/k{n}"))
            elif x < 0.99:
                me.record("chosen.end", lambda n=n: me.sdk.erase(f"xc/s/{n}") and 0)
            else:
                state = metalog.State(me.sdk, "xc/k/", None, initial=0)
                me.record("chosen.end", lambda n=n, state=state: state.erase(f"k{n}") and 0)
            time.sleep(rng.choice([0, 0.005, 0.03]))

    failed = threading.Event()
    threading.excepthook = lambda problem: (threading.__excepthook__(problem), failed.set())
    threads = [threading.Thread(target=work, args=(Caller(c, f"ch{n}", seed, shared),)) for n in range(2)]
    [t.start() for t in threads]
    [t.join() for t in threads]
    sys.exit(failed.is_set())


def is_chosen(r):
    return r.id == "input" or (r.id.startswith(("signal/", "$op/")) and "$drawn/" not in r.id)


def repeat_all(me, through=None, holds_nothing=False):
    """Repeats IDs that the auditor has seen. In a restored log, those past `through` must be free again."""
    lines = [
        json.loads(it)
        for it in lines_of(me.c.dir + "/auditor.history")
        if '"chosen.record"' in it and it[-1] == "\n"
    ]
    firsts = {(e["name"], e["id"]): e for e in reversed(lines)}
    for e in me.rng.sample(list(firsts.values()), min(len(firsts), 250)):
        kind = "start" if e["id"] == "input" else "signal" if e["id"].startswith("signal/") else "transact"
        if through and e["seq"] > through and kind != "signal":
            continue
        if holds_nothing and kind == "transact":  # Even one that is refused holds its keys.
            continue
        is_new = through and e["seq"] > through
        me.as_of, as_of = None, me.as_of
        answer = send(me, kind, e["name"], e["id"].partition("/")[2], "chosen.asked")
        me.as_of = as_of
        if answer.get("error") in BUSY:  # With too few storage nodes, a transaction can't write its offers.
            return
        is_right = bool(answer.get("ok")) == bool(is_new)
        me.write(
            op="met" if is_right else "problem",
            promise="L26 (lost in a restore)"
            if is_new
            else "L26 (restored)"
            if through
            else "L26 (at the end)",
            text=f"{e} was repeated, with the backup's tail at {through}: {answer}",
            t1=0,
        )


def check(c):
    def need(holds, promise, what, *subjects):
        c.met[promise] += 1
        holds or c.breaches.append((promise, f"{what}: {subjects}"))

    records = group(c.ops["chosen.record"], lambda e: (e["name"], e["id"]))
    for some in records.values():
        need(len({e["seq"] for e in some}) == 1, "L26", "a chosen ID made two records", some)
    for (kind, name, id), calls in group(
        c.ops["chosen.call"], lambda e: (e["kind"], e["name"], e["id"])
    ).items():
        need(
            sum(e.get("ok") is True for e in calls) <= 1,
            "L26",
            "two callers were told that it was new",
            calls,
        )
        made = records.get((name, dict(signal="signal/" + id, start="input").get(kind, "$op/" + id)))
        for e in calls:
            if e.get("error") in ("trimmed", "id_reused") and not c.gaps:
                # A call whose date is older than the window of IDs may be refused too.
                is_old = e["error"] == "trimmed" and c.window_after(e["t0"] - 1.1) < e["t1"]
                erased = c.ops["chosen.end"] and not made and any(x["t0"] < e["t0"] for x in calls)
                need(made or is_old or erased, "L27", "an ID that made no record is refused", e, calls[0])
            elif "error" in e:
                need(e["error"] in (*BUSY, "trimmed", "id_reused"), "K2 (chosen)", "an unexpected error", e)
