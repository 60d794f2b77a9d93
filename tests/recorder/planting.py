"""Spoils a real record in several ways, one at a time. Each must add a breach."""

import copy
import json

from judge import Checker
from model import (
    ALSO,
    DATA,
    ERASED,
    FLAG,
    ID,
    NEVER,
    TAG,
    TIME,
)


def plant(events, only=()):
    log = Checker(events)

    def own(e):
        return e.get("tag") and "/w/" in e["tag"] and e["tag"] not in log.unsure

    def forever(e):
        return e.get("tag") and "/h/" in e["tag"] and e["tag"] not in log.unsure

    def append(e):
        return (
            e["op"] == "append"
            and "ok" in e
            and forever(e)
            and e["who"] != "setup"
            and not e["ok"][1]
            and e["entries"][0][0][0] == "w"
        )

    def page(e):
        return (
            e["op"] == "read"
            and forever(e)
            and len(e.get("ok", {}).get("records", [])) > 2
            and e["upto"] is None
        )

    def same(e, all):
        return [x for x in all if x.get("entries") == e["entries"]]

    final = [e for e in log.ops["read"] if e["who"].startswith("final1") and own(e) and not e["after"]]
    held_to_the_end = {e["tag"] for e in final if e.get("ok", {}).get("records")}
    gone = {e["tag"]: e for e in final if e.get("error") == "trimmed" and not log.erases[e["tag"]]}

    def only_hold(e):
        return (
            e["op"] == "append"
            and "ok" in e
            and e["hold"]
            and e["tag"] in held_to_the_end
            and len(log.life(e["tag"]).may_holds) == 1
        )

    def only_release(e):
        return (
            e["op"] == "release"
            and "ok" in e
            and e["tag"] in gone
            and len(log.releases[e["tag"]]) == 1
            and not any(x["release"] for x in log.ops["append"] if x["tag"] == e["tag"])
            and log.life(e["tag"]).surely_held(e["t0"], e["t0"])
            and not e["before"]
            and (log.life(e["tag"]).may_holds[-1] <= log.sure_reach(e))
        )

    def late_erase(e):
        return (
            e["op"] == "erase"
            and e.get("ok")
            and len(log.erases[e["tag"]]) == 1
            and log.log.get(log.upto(e["tag"], e["ok"]), [0, 0])[TAG] == e["tag"]
        )

    def release_late(e, all):
        return all.append(
            dict(
                op="release",
                tag=e["tag"],
                before=None,
                upto=e["ok"][0],
                ok=None,
                who="x",
                http=False,
                proxied=0,
                t0=e["t1"] + 1e-5,
                t1=e["t1"] + 2e-5,
            )
        )

    def again(e, all):
        return [
            all.append(
                dict(
                    op="followed",
                    who="auditor",
                    tag=None,
                    t1=1e9,
                    wall=1e18,
                    ok=[log.tail + 1, *log.log[e["ok"][0]][1:TIME], 1 << 60, *log.log[e["ok"][0]][DATA:]],
                )
            ),
            all.append(dict(e, t0=1e9 - 1, t1=1e9, ok=[log.tail + 1, False])),
        ]

    def plain(e):
        return (
            e["op"] == "append"
            and "ok" in e
            and "/p/" in e["tag"]
            and e.get("call")
            and not e["ok"][1]
            and len(e["entries"]) == 1
            and e["if_last"] is None
        )

    repeats = [seqs for (_, id), seqs in log.by_id.items() if id != ERASED and seqs[1:]]

    def op(name, *keys):
        return lambda e: e["op"] == name and all(e.get(key) for key in keys) and "through" not in e

    runs = {e["name"]: e for e in log.ops["key.run"]}

    def lasting(e):
        return op("key.change", "ok")(e) and e["keys"] == ["b"] and e["t0"] < runs[e["ok"]]["t1"]

    replaced = {runs[e["ok"]]["olds"][0][1] for e in log.ops["key.change"] if lasting(e)}

    unmoved = {e["flow"] for e in log.ops["flow.start"]} - {e["flow"] for e in log.ops["flow.move"]}

    cancelled = {e["flow"] for e in log.ops["flow.cancel"]}

    def shared(e):
        return op("key.get", "ok")(e) and [
            at
            for at, s in enumerate(e["ok"])
            if s[1] and "!" not in e["keys"][at] and sum(x[1] == s[1] for x in e["ok"]) > 1
        ]

    def count_again(e, all, old, id):
        all.append(dict(runs[e["ok"]], name="planted", id=id, olds=[[0, old]], t1=e["t1"]))
        all.append(dict(op="key.get", keys=["b"], ok=[[0, "planted"]], t0=0, t1=1e9))

    def half(e, all):
        run = runs[e["ok"][at := shared(e)[0]][1]]
        e["ok"][at], e["t0"] = run["olds"][run["keys"].index(e["keys"][at])], 0

    def drop(all, test):
        all[:] = [x for x in all if not test(x)]

    ways = {
        "one call makes two records": (plain, again),
        "repeat within the window": (
            lambda e: e["op"] == "shape" and repeats,
            lambda e, all: e.update(ids=1000),
        ),
        "conflict lacks a record": (
            lambda e: e["op"] == "append" and e["if_last"] and len(e.get("missing", [])) > 1,
            lambda e, all: e["missing"].pop(0),
        ),
        "new ID refused": (
            lambda e: (
                e["op"] == "append"
                and forever(e)
                and e.get("error") == "conflict"
                and (e["tag"], e["entries"][0][0]) not in log.by_id
            ),
            lambda e, all: e.update(error="trimmed", since=log.tail + 1),
        ),
        "reader skips forgotten records": (
            lambda e: (
                e["op"] == "read"
                and e["tag"]
                and e.get("error") == "trimmed"
                and e["after"]
                and e["upto"] is None
                and not e["backward"]
                and log.between(e["tag"], e["after"], log.floor(e["t0"]))
            ),
            lambda e, all: (
                e.pop("error"),
                e.update(
                    wait=None,
                    ok=dict(records=[], upto=log.floor(e["t0"]), next=log.floor(e["t0"]), more=False),
                ),
            ),
        ),
        "erased data in a file": (
            op("search", "final"),
            lambda e, all: e.update(found=[["storage0/data/loop-0/drafts", "SECRET"]]),
        ),
        "backup lacks a record": (
            lambda e: e["op"] == "restored.read" and forever(e) and e.get("ok", {}).get("records"),
            lambda e, all: e["ok"]["records"].pop(),
        ),
        "lost update": (lasting, lambda e, all: count_again(e, all, runs[e["ok"]]["olds"][0][1], "other")),
        "operation counts twice": (
            lambda e: lasting(e) and e["after"],
            lambda e, all: count_again(e, all, e["ok"], e["id"]),
        ),
        "stale state": (
            lambda e: (
                op("key.get", "ok")(e) and "b" in e["keys"] and e["ok"][e["keys"].index("b")][1] in replaced
            ),
            lambda e, all: e.update(t0=1e9, t1=1e9),
        ),
        "half a transaction": (shared, half),
        "lost job": (op("queue.put", "ok"), lambda e, all: all.append(dict(e, id="planted"))),
        "job with two consumers": (
            lambda e: op("queue.take", "ok")(e) and e["t1"] < e["t0"] + 0.1 and e["ok"][0][2] == 1,
            lambda e, all: all.append(
                dict(e, ok=[[*e["ok"][0][:2], 2, e["ok"][0][3].split("-")[0] + "-99"]])
            ),
        ),
        "two holders": (
            op("lock.release", "fence"),
            lambda e, all: [
                x.update(t0=1e9) if x["op"] == e["op"] else x.update(lease=1e6)
                for x in all
                if x.get("lock") == e["lock"]
            ],
        ),
        "falling fence": (op("lock.acquire", "ok"), lambda e, all: e.update(ok=1)),
        "follower skips": (
            lambda e: op("position.follow", "pages")(e) and len(e["pages"][0]) == 3,
            lambda e, all: e["pages"][0].pop(1),
        ),
        "charge under two keys": (op("flow.bank"), lambda e, all: all.append(dict(e, key="planted"))),
        "missing refund": (
            op("flow.bank", "voids"),
            lambda e, all: drop(all, lambda x: x.get("flow") == e["flow"] and "voids" in x),
        ),
        "two outcomes of a step": (op("flow.saw"), lambda e, all: all.append(dict(e, value="planted"))),
        "new signal refused": (
            op("flow.signal", "ok"),
            lambda e, all: all.append(dict(e, error="id_reused", seq=log.tail + 1)),
        ),
        "another version runs it": (
            lambda e: op("flow.bank")(e) and log.shape["versions"] and e["flow"] in unmoved,
            lambda e, all: all.append(dict(e, server="planted")),
        ),
        "step after a stop": (
            lambda e: op("flow.cancel", "ok")(e) and e["stop_steps"] and e["ok"],
            lambda e, all: all.extend(
                dict(flow=e["flow"], round=9, server=0, run="planted", t1=e["t1"] + 1, **more)
                for more in (
                    dict(op="flow.saw", name="once 7", value=0),
                    dict(op="flow.bank", name="once 8", key="planted"),
                )
            ),
        ),
        "cancel stops a plain step": (
            lambda e: op("flow.bank")(e) and e["name"].startswith("stuck"),
            lambda e, all: [x.update(stop_steps=False) for x in all if x.get("flow") == e["flow"]],
        ),
        "drained workflow leaves a signal": (
            lambda e: op("flow.saw")(e) and e["name"].startswith("drain") and e["flow"] not in cancelled,
            lambda e, all: all.append(
                dict(op="flow.signal", flow=e["flow"], value="left", ok=True, t0=0, t1=0)
            ),
        ),
        "fee on the old path": (
            lambda e: op("flow.saw")(e) and e["name"].startswith("patch") and not e["value"],
            lambda e, all: all.append(
                dict(e, op="flow.bank", name=e["name"].replace("patch", "fee"), key="")
            ),
        ),
        "workflow never ends": (
            lambda e: e["op"] == "flow.record" and e["id"] == "result",
            lambda e, all: all.remove(e),
        ),
        "lost record": (append, lambda e, all: e["entries"][0].__setitem__(0, "lost")),
        "renumbered": (append, lambda e, all: e["ok"].__setitem__(0, e["ok"][0] + 1)),
        "two winners": (append, lambda e, all: all.append(copy.deepcopy(e))),
        "duplicate": (
            lambda e: append(e) and log.life(e["tag"]).lost_after(e["ok"][0]) == NEVER,
            lambda e, all: all.append(
                dict(
                    op="followed",
                    who="auditor",
                    tag=None,
                    t1=1e9,
                    wall=1e18,
                    ok=[log.tail + 1, *log.log[e["ok"][0]][1:TIME], 1 << 60, *log.log[e["ok"][0]][DATA:]],
                )
            ),
        ),
        "not_applied lands": (
            append,
            lambda e, all: [
                (x.pop("ok", 0), x.update(error="unavailable", outcome="not_applied")) for x in same(e, all)
            ],
        ),
        "false condition": (append, lambda e, all: [x.update(if_last=10**9) for x in same(e, all)]),
        "stale read": (page, lambda e, all: e.update(t0=e["t0"] + 1000, t1=e["t1"] + 1000)),
        "stale tail": (lambda e: e["op"] == "tail" and "ok" in e, lambda e, all: e.update(ok=1)),
        "skipped record": (page, lambda e, all: e["ok"]["records"].pop(1)),
        "changed data": (page, lambda e, all: e["ok"]["records"][0].__setitem__(DATA, "1:1")),
        "false trimmed": (page, lambda e, all: (e.pop("ok"), e.update(error="trimmed", seq=5))),
        "false tombstone": (
            lambda e: page(e) and e["ok"]["records"][0][TAG] == e["tag"],
            lambda e, all: e["ok"]["records"][0].__setitem__(ID, ERASED),
        ),
        "stale conflict": (
            lambda e: e.get("error") == "conflict" and e["op"] == "append",
            lambda e, all: e.update(seq=1),
        ),
        "kept with no hold": (only_hold, lambda e, all: [x.update(hold=False) for x in same(e, all)]),
        "kept after its release": (only_hold, release_late),
        "lost with no release": (only_release, lambda e, all: all.remove(e)),
        "release past its date": (only_release, lambda e, all: e.update(upto=0)),
        "erase past its date": (late_erase, lambda e, all: e.update(upto=0)),
        "page of another snapshot": (
            lambda e: e["op"] == "read" and e["goes_on"] and "ok" in e,
            lambda e, all: e["ok"].update(upto=e["upto"] + 1),
        ),
        "cut-off engine answers": (
            lambda e: e["op"] == "probe" and "ok" in e,
            lambda e, all: all.append(
                dict(
                    op="fault",
                    kind="cut off",
                    engines=[e["engine"]],
                    since=e["t0"] - 0.001,
                    t1=e["t1"] + 0.001,
                )
            ),
        ),
        "erased data from a snapshot": (
            lambda e: (
                e["op"] == "append"
                and "ok" in e
                and e["tag"] not in log.unsure
                and log.erases[e["tag"]]
                and log.surely_erased(e["ok"][0], 1e9)
            ),
            lambda e, all: all.append(
                dict(
                    op="by_seq",
                    at=e["ok"][0],
                    ok=[*log.log[e["ok"][0]][:FLAG], False],
                    who="x",
                    t0=1e9,
                    t1=1e9,
                )
            ),
        ),
        "restore erases without cause": (
            lambda e: (
                e["op"] == "restored.read"
                and e["tag"] is None
                and any(r[TAG] and "/h/" in r[TAG] for r in e.get("ok", {}).get("records", []))
            ),
            lambda e, all: [
                r.__setitem__(ID, ERASED) or r.__setitem__(DATA, "0:0")
                for r in e["ok"]["records"]
                if r[TAG] and "/h/" in r[TAG]
            ],
        ),
        "restore undoes an erasure": (
            lambda e: (
                e["op"] == "restored.read"
                and forever(e)
                and e.get("restored", [0, 0])[1]
                and any(r[TAG] == e["tag"] for r in e.get("ok", {}).get("records", []))
            ),
            lambda e, all: all.append(
                dict(
                    op="erase",
                    tag=e["tag"],
                    upto=None,
                    ok=None,
                    who="x",
                    http=False,
                    proxied=0,
                    t0=e["restored"][0] - 2e-5,
                    t1=e["restored"][0] - 1e-5,
                )
            ),
        ),
        "fence falls in a restore": (op("lock.restored"), lambda e, all: e.update(fence=1)),
        "sound folders look old": (
            lambda e: (
                e["op"] == "restore.said" and e is log.ops["restore.said"][0] and "have seen" in e["text"]
            ),
            lambda e, all: e.update(text=e["text"].replace("seen metalog entry ", "seen metalog entry 99")),
        ),
        "wrong mark in a backward scan": (
            lambda e: (
                op("read", "backward", "batches")(e)
                and any(r[TAG] and r[FLAG] for r in e.get("ok", {}).get("records", []))
            ),
            lambda e, all: [r.__setitem__(FLAG, False) for r in e["ok"]["records"] if r[TAG]],
        ),
        "acknowledgement refused": (
            lambda e: (
                op("queue.settle")(e) and e["how"] == "ack" and "ok" in e and e["receipt"].endswith("-1")
            ),
            lambda e, all: (e.pop("ok"), e.update(error="conflict", outcome="not_applied")),
        ),
        "saved position goes back": (
            lambda e: (
                op("position.follow", "ok")(e)
                and e["pages"][1:]
                and e["pages"][0]
                and e["t1"] < e["t0"] + 0.25
            ),
            lambda e, all: all.append(dict(e)),
        ),
        "repeat of what a further tag keeps": (
            lambda e: (
                e["op"] == "append"
                and e.get("error") == "trimmed"
                and len(e["entries"]) == 1
                and e["if_last"] is None
                and any(
                    log.life(tag).lost_after(s) == NEVER
                    for s in log.by_id.get((e["tag"], e["entries"][0][0]), [])
                    for tag in log.log[s][ALSO]
                )
            ),
            lambda e, all: again(
                dict(
                    {k: v for k, v in e.items() if k not in ("error", "outcome")},
                    call=None,
                    ok=log.by_id[e["tag"], e["entries"][0][0]],
                ),
                all,
            ),
        ),
        "condition on a forgotten record": (
            lambda e: (
                e["op"] == "append"
                and e.get("ok", [0, 1])[1] is False
                and e["if_last"] == 0
                and 0 < log.upto(e["tag"], e["ok"][0] - 1) <= log.life(e["tag"]).forgotten(e["t0"])
            ),
            lambda e, all: e.update(if_last=log.upto(e["tag"], e["ok"][0] - 1)),
        ),
        "dead letter acknowledged": (
            lambda e: (
                op("queue.settle")(e)
                and e["how"] == "ack"
                and e.get("error") == "conflict"
                and log.window > 100
            ),
            lambda e, all: e.update(ok=e.pop("error") and None),
        ),
        "trim by size takes too much": (
            lambda e: (
                e["op"] == "probe"
                and "ok" in e
                and e["ok"][1] > 1
                and e["t1"] < min([x["t0"] for x in log.ops["trim"]] + [NEVER])
                and log.shape["size"]
                and log.shape["bench"]
                and not any(log.shape[key] for key in ("age", "trims", "large"))
            ),
            lambda e, all: e["ok"].__setitem__(1, e["ok"][0] - 10),
        ),
        "limit exceeded": (op("limit.call"), lambda e, all: all.extend([e] * log.shape["places"])),
        "held tag not listed": (
            lambda e: e["op"] == "held" and e["prefix"] == "x/" and "ok" in e,
            lambda e, all: e.update(ok=[h for h in e["ok"] if "/h/" not in h[0]]),
        ),
    }

    def unexplained(checker):
        return [promise for promise, _ in checker.check()]

    base, text, missed = len(unexplained(Checker(events))), json.dumps(events), 0
    for name, (fits, spoil) in ((name, ways[name]) for name in only or ways):
        victims = [at for at, e in enumerate(events) if fits(e)]
        if not victims:
            print(name, "has no victim in this record")
            continue
        spoiled = json.loads(text)
        spoil(spoiled[victims[len(victims) // 2]], spoiled)
        found = unexplained(Checker(spoiled))
        missed += len(found) <= base
        print(name, "MISSED" if len(found) <= base else "caught by", sorted(set(found)), flush=True)
    return 1 if missed else 0
