#!/usr/bin/env python3
"""Judges recorded calls against the log as the auditor read it. Usage: judge.py FOLDER [--plant [NAME...]]"""

import bisect
import collections
import glob
import json
import re
import statistics
import sys

import chosen_calls
import gateway_calls
import limit_calls
import object_calls
import workflow_calls
from model import (
    ALSO,
    DATA,
    ERASED,
    FLAG,
    ID,
    NEVER,
    NONE,
    SEQ,
    SLACK,
    TAG,
    TIME,
    AtLeast,
    Life,
    Log,
    group,
    lines_of,
    rows,
    strong_tail,
    witnessed,
)

BUSY = ("unavailable", "overloaded", "disk_full")


def undated(e):
    return (
        e["http"]
        and e.get("upto") is None
        and e.get("date") is None
        and e.get("error") == "invalid"
        and e["outcome"] == "not_applied"
    )  # K13


def load(folder):
    events = [
        json.loads(line)
        for path in sorted(glob.glob(folder + "/*.history"))
        for line in lines_of(path)
        if line.endswith("\n")
    ]
    again = min(
        [e["t1"] for e in events if e["op"] == "flow.again"] + [NEVER]
    )  # Restored workflows repeat what the backup lacks.
    return [e for e in events if e["t1"] < again]


class Checker(Log):
    def __init__(self, events):
        super().__init__(events)
        self.breaches, self.met, self.lives = [], collections.Counter(), {}
        self.erased_by = 0  # While a restored log is judged: erasures until then must be in force.
        self.tombstones, self.alive, self.winners, self.shares = {}, {}, {}, {}
        for e in events:
            for r in rows(e):
                if r[TAG] and r[ID] == ERASED:
                    self.tombstones[r[SEQ]] = min(e["t1"], self.tombstones.get(r[SEQ], NEVER))
                elif r[TAG] and r[TAG] == e.get("tag") and e.get("upto") is None and "t0" in e:
                    self.alive[r[SEQ]] = max(e["t0"], self.alive.get(r[SEQ], 0))
        self.find_losses()
        self.seen_new = group(
            (
                e
                for e in self.ops["read"] + self.ops["append"] + self.ops["latest"]
                if e["tag"]
                and (
                    (e.get("error") == "conflict" and not e["seq"])
                    or (
                        "ok" in e
                        and (
                            e["ok"] is None
                            or (
                                e["op"] == "read"
                                and e["upto"] is None
                                and not e["after"]
                                and not e["ok"]["records"]
                            )
                        )
                    )
                )
            ),
            lambda e: e["tag"],
        )
        self.cut_offs = [e for e in self.ops["fault"] if e["kind"] == "cut off" and e["engines"]]

    def find_losses(self):
        """When a strong read of a tag first went without each of its records."""
        self.missed, left = collections.defaultdict(dict), {}
        for e in sorted(
            (e for e in self.ops["read"] if e["tag"] and e["upto"] is None and not e["backward"]),
            key=lambda e: e["t1"],
        ):
            if e.get("error") == "trimmed" or "ok" in e:
                below = (
                    e["seq"]
                    if "ok" not in e
                    else e["ok"]["records"][0][SEQ]
                    if e["ok"]["records"]
                    else e["ok"]["next"] + 1
                )
                seqs = left.get(e["tag"]) or left.setdefault(e["tag"], self.by_tag[e["tag"]][:])
                part = slice(
                    bisect.bisect_right(seqs, e["after"]),
                    bisect.bisect_left(seqs, min(below, self.floor(e["t0"]) + 1)),
                )
                self.missed[e["tag"]].update((seq, e["t1"]) for seq in seqs[part])
                del seqs[part]

    def life(self, tag):
        if tag not in self.lives:
            self.lives[tag] = life = Life(self, tag)
            seen = [
                (e["t1"], self.upto(tag, self.floor(e["t0"]))) for e in self.seen_new[tag]
            ]  # What was forgotten once stays so.
            life.forgotten = AtLeast(
                [*zip(life.forgotten.times, life.forgotten.values[1:], strict=False), *seen]
            )
        return self.lives[tag]

    def need(self, holds, promise, what):
        self.met[promise] += 1
        if not holds:
            self.failed.setdefault(promise, what)
        return holds

    def judge(self, rule, subject, tag=None):
        if tag in self.unsure:
            return self.met.update(["(skipped)"])
        self.failed = {}
        rule(subject)
        self.breaches += [
            (promise, f"{what}: {json.dumps(subject)[:700]}") for promise, what in self.failed.items()
        ]

    def surely_erased(self, seq, t):
        return self.tombstones.get(seq, NEVER) < t or seq <= self.life(self.log[seq][TAG]).erase_sure(
            max(t, self.erased_by)
        )

    def check_kept(self, tag, seq, e):
        """This call says that the tag has this record."""
        life = self.life(tag)
        held = (life.may_holds and "L17") or "L4"
        self.need(life.lost_by(seq) > e["t0"], held, f"{seq} was gone by {life.lost_by(seq)}")
        self.need(
            self.missed[tag].get(seq, NEVER) > e["t0"],
            "L15",
            f"{seq} is back, after a read at {self.missed[tag].get(seq)}",
        )

    def same(self, r, e, strong=True):
        if not r[TAG]:
            return self.need(r[SEQ] not in self.log, "B2", f"{r[SEQ]} is another record") and False
        if not self.need(r[SEQ] in self.log, "B1", f"{r} isn't in the log"):
            return False
        true = self.log[r[SEQ]]
        self.need(
            (r[TAG], r[ALSO]) == (true[TAG], true[ALSO])
            and (r[TIME] == true[TIME] or None in (r[TIME], true[TIME])),
            "B2/C17",
            f"{r} differs from {true}",
        )
        if r[ID] == ERASED:
            self.need(
                r[TAG] != e.get("tag") or e["op"] == "append",
                "L23",
                "a read of the erased tag gives a tombstone",
            )
            self.need(
                self.life(r[TAG]).may_be_erased(r[SEQ], e["t1"]) and r[DATA] == "0:0",
                "L20/L22",
                f"{r} is erased without cause",
            )
        else:
            self.need((r[ID], r[DATA]) == (true[ID], true[DATA]), "B2", f"{r} differs from {true}")
            if strong and self.erases[r[TAG]]:
                self.need(not self.surely_erased(r[SEQ], e["t0"]), "L21", f"{r} has erased data")
        return True

    def check_order(self, pair):
        first, second = pair
        dense = not self.shape["bench"] and not self.in_gap(first[SEQ], second[SEQ])
        self.need(
            second[SEQ] == first[SEQ] + 1 if dense else second[SEQ] > first[SEQ], "C4/C18", "a wrong number"
        )
        self.need(second[TIME] >= first[TIME], "C17", "time decreases")

    def check_record(self, r):
        seq, tag, makers = r[SEQ], r[TAG], self.makers[r[SEQ]]
        if (
            not self.need(
                makers, "C11", f"no call can have made it, of {[e for e, *_ in self.calls[tag, r[ID]]]}"
            )
            or r[ID] == ERASED
        ):
            return
        maker, place = makers[0]
        if (
            len(maker["entries"]) > 1
            and place in (0, len(maker["entries"]) - 1)
            and not self.in_gap(seq - 1000, seq + 1000)
        ):
            self.need(
                all(
                    self.log.get(at, [0] * 3)[ID] in (id, ERASED)
                    for at, (id, *_) in enumerate(maker["entries"], seq - place)
                ),
                "C13",
                "a broken batch",
            )
        if place:
            return
        life = self.life(tag)
        if all(e["if_last"] is not None for e, _ in makers):
            last = self.upto(tag, seq - 1)
            self.need(
                any(
                    e["if_last"] == last or (e["if_last"] == 0 and life.forgotten_after(last) < NEVER)
                    for e, _ in makers
                ),
                "C8/C12",
                f"the tag's last was {last}, {makers}",
            )
            self.need(
                any(not e["if_last"] or e["if_last"] > life.forgotten(e["t0"]) for e, _ in makers),
                "C8 (forgotten)",
                f"its condition names a forgotten record, {makers}",
            )
        if len(twins := self.by_id[tag, r[ID]]) > 1 and (at := twins.index(seq)):
            older = twins[at - 1]
            kept = max(life.lost_after(older), self.alive.get(older, 0))
            if self.need(
                kept < self.ordered_by(seq), "B4", f"{older} has this ID and was kept until {kept}, {makers}"
            ):
                self.need(
                    self.window_after(kept) < self.ordered_by(seq),
                    "L11",
                    f"{older} had this ID until {kept}, which is within the window, {makers}",
                )
            for further in set(r[ALSO]) & set(self.log[older][ALSO]) - self.unsure:
                self.need(
                    self.life(further).lost_after(older) < self.ordered_by(seq),
                    "B4 (further tags)",
                    f"{older} has this ID, and {further} still had it, {makers}",
                )
            calls = {e.get("call") or object() for e, _ in makers + self.makers[older]}
            self.need(len(calls) > 1, "L12", f"one dated call made {older} too, {makers}")

    def may_look_new(self, tag, e):
        last = self.upto(tag, self.floor(e["t0"]))
        return not last or self.life(tag).may_have_forgotten(last, e["t1"])

    def check_append(self, e):
        tag, floor, (id, also, data), life = (
            e["tag"],
            self.floor(e["t0"]),
            e["entries"][0],
            self.life(e["tag"]),
        )
        twins = self.by_id.get((tag, id), [])
        kept = [s for s in twins if s <= floor and life.lost_after(s) > e["t1"]]
        if "ok" in e:
            seq, duplicate = e["ok"]
            if (
                all(
                    [
                        self.same([at, tag, id, also, None, data], e, strong=duplicate)
                        for at, (id, also, data) in enumerate(e["entries"], seq)
                    ]
                )
                and duplicate
            ):
                self.check_kept(tag, seq, e)
            if not duplicate:
                self.need(seq > floor, "C4", f"the log had passed {floor}")
                self.need(self.winners.setdefault(seq, e) is e, "C7", "two winners")
        elif e["error"] == "conflict" and e["release"] and e["if_last"] is None:
            self.need(
                life.may_holds[-1:] > [floor if e.get("date") is None else e["date"]] or e.get("again"),
                "L17",
                "a releasing append's conflict with no later hold",
            )
        elif e["error"] == "conflict":
            last = e["seq"]
            self.need(last != e["if_last"] and e["if_last"] is not None, "C9", "a conflict that names N")
            self.need(
                self.upto(tag, last) == last and self.after(tag, last) > floor
                if last
                else self.may_look_new(tag, e),
                "C9",
                f"not the tag's last during the call (tail {floor})",
            )
            self.need(not last or last > life.forgotten(e["t0"]), "L9", "the tag was forgotten")
            self.need(not kept, "C9", f"a conflict for the retry of {kept}")
            for twin in twins if e["outcome"] == "not_applied" and "upgrade" not in self.shape else []:
                for further in set(also) & set(self.log[twin][ALSO]) - self.unsure if twin <= floor else []:
                    self.need(
                        self.life(further).lost_after(twin) < e["t1"]
                        or self.life(tag).may_be_erased(twin, e["t1"]),
                        "L11 (conflicts)",
                        f"a conflict for the retry of {twin}, which {further} keeps",
                    )
            if missing := e.get("missing"):
                self.need(
                    [r[SEQ] for r in missing] == self.between(tag, e["if_last"], last)
                    or (
                        e["if_last"] == 0
                        and [r[SEQ] for r in missing] == self.between(tag, missing[0][SEQ] - 1, last)
                        and life.may_have_forgotten(self.upto(tag, missing[0][SEQ] - 1), e["t1"])
                    ),
                    "C10",
                    f"expected {self.between(tag, e['if_last'], last)[:40]}",
                )
                for r in missing:
                    self.same(r, e) and self.check_kept(tag, r[SEQ], e)
        elif e["error"] == "id_reused":
            r = self.log.get(e["seq"])
            if self.need(
                r
                and r[TAG] == tag
                and (r[ID] == ERASED or (r[ID] == id and (r[ALSO], r[DATA]) != (also, data))),
                "C6",
                f"the record is {r}",
            ):
                self.check_kept(tag, r[SEQ], e)
        elif e["error"] == "trimmed":
            self.check_refusal(e, life, twins, kept)
        else:
            self.need(e["error"] in BUSY or undated(e), "K2", "an unexpected error")

    def check_refusal(self, e, life, twins, kept):
        """An append was told `trimmed`."""
        if any(life.may_be_erased(s, e["t1"]) for s in twins + self.by_id.get((e["tag"], ERASED), [])):
            return self.met.update(["L23"])
        if kept:
            return self.need(False, "C6", f"trimmed, but {kept} is kept")
        if any(life.lost_after(s) < e["t1"] for s in twins):
            self.met["L11 (kept by a further tag)"] += any(
                self.life(tag).lost_after(s) > e["t1"] for s in twins for tag in self.log[s][ALSO]
            )
            return self.met.update(["L11"])
        # Its ID is new. So its date must be older than the window. An SDK's date may be a second older than
        # its call.
        dated = self.passed_after(e["since"]) if e.get("since") else e["t0"] - 1 - SLACK
        self.need(
            self.window_after(dated) < e["t1"],
            "L12 (refusals)",
            "a new ID is refused, though its date is within the window",
        )

    def check_position(self, e):
        asked = max(e.get("after") or 0, e.get("upto") or 0, (e.get("before") or 1) - 1)
        if e.get("error") == "beyond_tail":
            dated = e["op"] == "trim" and e["upto"] is not None
            self.need(
                asked > e["seq"] and (dated or self.floor(e["t0"]) <= e["seq"] <= self.ceiling(e["t1"])),
                "K2 (beyond_tail)",
                "a wrong `beyond_tail`",
            )
        elif "ok" in e and asked:
            self.need(asked <= self.ceiling(e["t1"]), "K2 (beyond_tail)", "a position past the tail")
        return e.get("error") != "beyond_tail"

    def check_trimmed(self, e, tag, after):
        life = self.life(tag)
        if (
            e["op"] == "read"
            and (after or (e["backward"] and e["upto"] is not None))
            and not (
                life.sure_holds
                and life.lost_after(life.sure_holds[0]) > e["t1"]
                and self.ordered_by(life.sure_holds[0]) < self.passed_after(after + 1)
            )
        ):
            asked = min(
                self.forget_asked.passes(after + 1),
                self.ordered_after(after + 1) + (self.shape["forget_age"] or NEVER) - SLACK,
            )
            if max(asked, self.window_after(self.passed_after(after + 1))) < e["t1"]:
                return self.met.update(["N11"])  # A forgetting has passed the reader's position.
        first = self.after(tag, max(after, life.forgotten(e["t0"]) if e.get("upto") is None else 0))
        erased = any(
            life.may_be_erased(s, e["t1"]) for s in self.between(tag, after, life.erase_asked(e["t1"]))
        )
        self.need(
            erased or (first < NONE and life.lost_after(first) < e["t1"]),
            "L14" if life.sure_holds else "L3/L9",
            f"trimmed, but {first} is kept until {first < NONE and life.lost_after(first)} "
            "and what is older is forgotten",
        )

    def check_read(self, e):
        tag, strong, floor = e["tag"], e["upto"] is None, self.floor(e["t0"])
        if not self.check_position(e):
            return
        if "ok" not in e:
            if e["error"] != "trimmed":
                return self.need(e["error"] in BUSY or undated(e), "K2", "an unexpected error")
            if not tag:
                return self.need(
                    e["after"] + 1 < e["seq"] and self.passed_after(e["seq"] - 1) < e["t1"],
                    "L3",
                    "trimmed with no cause",
                )
            self.check_trimmed(e, tag, e["after"])
            life = self.life(tag)
            for s in reversed(self.between(tag, e["after"], e["seq"] - 1)) if not e["backward"] else []:
                if not life.may_be_erased(s, e["t1"]):
                    return self.need(
                        life.lost_after(s) < e["t1"],
                        "L3 (first kept)",
                        f"reading on skips {s}, which is kept until {life.lost_after(s)}",
                    )
            return
        p = e["ok"]
        got = [r[SEQ] for r in p["records"] if self.same(r, e)]
        self.need(
            floor <= p["upto"] <= self.ceiling(e["t1"]) if strong else p["upto"] == e["upto"],
            "B3/C14" if strong else "C15/C16",
            f"the tail was {floor}",
        )
        if e["wait"] and not got:
            self.need(e["t1"] - e["t0"] >= e["wait"] - 0.005, "C18 (waits)", "empty before its wait")
            self.check_waking(e)
        if strong and p["upto"] in self.log:
            self.need(not self.continues(p["upto"]), "C13", "a snapshot inside a batch")
        low, high = (
            (p["next"] if p["more"] else e["after"], p["upto"])
            if e["backward"]
            else (e["after"], p["next"] if p["more"] else p["upto"])
        )
        want = self.between(tag, low, high)
        if not tag:
            return self.check_scan(e, got, want, low, high)
        for seq in got if strong else []:
            self.check_kept(tag, seq, e)
        gone = want[: len(want) - len(got)]
        right = want[len(gone) :] == (got[::-1] if e["backward"] else got)
        if gone and right:
            # Only forgetting may drop records silently, and not from a snapshot that a reader is paging
            # through.
            right = self.life(tag).may_have_forgotten(gone[-1], e["t1"])
            if right and e["after"]:
                self.need(False, "L10", f"a read from a position skips the forgotten {gone[:5]}")
        self.need(right, "C15/C16" if e["goes_on"] else "C5/C15", f"expected {want[:12]}")
        if p["more"] and not e["backward"]:
            self.need(self.after(tag, high) <= p["upto"], "C15", "`more` with no more")

    def check_waking(self, e):
        """A blocking read came back empty. No record for it may have been acknowledged long before."""
        seq = self.after(e["tag"], e["after"]) if e["tag"] else NONE
        if e["wait"] > 1 and not e["proxied"] and not self.life(e["tag"]).may_have_forgotten(seq, e["t1"]):
            self.need(
                self.ordered_by(seq) > e["t0"] + e["wait"] - 1
                or (
                    e["ok"]["upto"] < seq
                    and self.ordered_by(seq) > e["t0"]
                    and any(
                        x["t1"] < e["t1"] and e["t0"] < x["t1"] + x["span"] + 5
                        for x in self.ops["fault"] + self.ops["weather"]
                        if "span" in x
                    )
                ),
                "C18 (waits)",
                f"it slept though {seq} came at {self.ordered_by(seq)}",
            )

    def check_scan(self, e, got, want, low, high):
        records = e["ok"]["records"]
        if e["upto"] is None and records:
            self.need(
                self.passed_by(min(r[SEQ] for r in records)) > e["t0"],
                "L2/L4",
                "a scan gives a trimmed record",
            )
        if self.in_gap(low, high):
            return

        def matches(r):
            return not e["prefix"] or any(t.startswith(e["prefix"]) for t in (r[TAG], *r[ALSO]))

        want = [s for s in want if matches(self.log[s])][:: -1 if e["backward"] else 1]
        for seq in want if e["share"] else []:
            known = self.shares.setdefault(self.log[seq][TAG], {0, 1, 2})
            known &= {e["share"][0]} if seq in got else {0, 1, 2} - {e["share"][0]}
            self.need(known, "C20", f"{seq} is in no share or in two")
        if not e["share"]:
            self.need(
                got == want and (e["prefix"] or len(records) == max(0, high - low)),
                "C19",
                f"expected {want[:12]}",
            )
        for r in records if e["batches"] else []:
            at, later, back = r[SEQ], False, e["backward"]
            while at - back in self.log and self.continues(at - back) and not later:
                at += -1 if back else 1
                later = at in self.log and matches(self.log[at])
            unknown = (
                back
                and not later
                and (self.log[at - 1][ID] == ERASED if at - 1 in self.log else self.in_gap(at - 2, at))
            )
            if at in self.log and self.log[at][ID] != ERASED and r[ID] != ERASED and not unknown:
                self.need(r[FLAG] == later, "C21", f"the flag of {r}")

    def continues(self, seq):
        return self.log[seq][ID] != ERASED and any(
            place < len(e["entries"]) - 1 for e, place in self.makers[seq]
        )

    def check_tail(self, e):
        if "ok" in e:
            self.need(self.floor(e["t0"]) <= strong_tail(e), "B3/C14", "a stale tail")
        if "ok" in e and e["op"] == "probe":
            self.need(self.trim_sure(e["t0"]) <= e["ok"][1], "L4", "a stale trim point")
            self.need(
                e["ok"][1] == 1 or self.may_pass(e["ok"][1] - 1) < e["t1"],
                "L1/L6",
                "a trim that nobody asked for, and that is too early for the retention",
            )

    def check_lookup(self, e):
        r, tag, floor = e.get("ok"), e.get("tag"), self.floor(e["t0"])
        if r and self.same(r, e):
            tag and self.check_kept(tag, r[SEQ], e)
            self.need(
                r[SEQ] == e["at"]
                if e["op"] == "by_seq"
                else [r[TAG], r[ID]] == [tag, e["id"]]
                if e["op"] == "by_id"
                else tag in (r[TAG], *r[ALSO]) and self.after(tag, r[SEQ]) > floor,
                "B3 (lookups)",
                f"a wrong or stale record (tail {floor})",
            )
        elif "ok" in e and not r:
            self.need(
                tag
                and (
                    self.may_look_new(tag, e)
                    if e["op"] == "latest"
                    else all(
                        self.life(tag).may_have_forgotten(s, e["t1"])
                        for s in self.by_id.get((tag, e["id"]), [])
                        if s <= floor
                    )
                ),
                "B3 (lookups)",
                "nothing found",
            )
        elif e.get("error") == "trimmed" and not tag:
            self.need(self.passed_after(e["at"]) < e["t1"], "L3", "trimmed with no cause")
        elif e.get("error") == "trimmed":
            twins = (
                [s for s in self.by_id.get((tag, e.get("id")), []) if s <= floor]
                if e["op"] == "by_id"
                else [self.upto(tag, floor)]
            )
            self.check_trimmed(e, tag, max(twins[-1] - 1, 0) if twins else 0)

    def check_command(self, e):
        if not self.check_position(e) or e["op"] == "trim":
            return (
                e["op"] == "trim"
                and "ok" in e
                and e["upto"]
                and self.need(
                    e["before"] <= e["upto"] + 1 or self.passed_after(e["before"] - 1) < e["t1"],
                    "L13",
                    "a trim past its date",
                )
            )
        life, tag = self.life(e["tag"]), e["tag"]
        if e["op"] == "erase" and e.get("ok"):
            self.need(
                self.upto(tag, e["ok"]) <= self.reach(e) or self.log[self.upto(tag, e["ok"])][TAG] != tag,
                "L13/L20",
                "it erases a later record",
            )
        elif (
            e.get("error") == "conflict" and e["op"] == "erase"
        ):  # errors.md: an erasure came so late that later records can't be spared.
            self.need(
                self.after(tag, self.sure_reach(e)) <= self.ceiling(e["t1"])
                or self.sure_reach(e) < self.trim_cap(e["t1"]),
                "L13/L17",
                "an erase's conflict with no cause",
            )
        elif e.get("error") == "conflict":
            dated = self.sure_reach(e)
            self.need(
                e["op"] == "release"
                and ((e["before"] and e["before"] > dated + 1) or life.may_holds[-1:] > [dated]),
                "L13/L17",
                "a conflict with no cause",
            )
        elif "ok" in e and e.get("before") and e["upto"] is not None and life.surely_held(e["t0"], e["t1"]):
            seq = self.upto(tag, min(e["before"] - 1, self.floor(e["t0"])))
            self.need(
                seq <= e["upto"]
                or self.passed_after(seq) < e["t1"]
                or any(x is not e and x["t0"] < e["t1"] and seq < x["before"] for x, _ in life.give_ups),
                "L13/L17",
                f"it gives up {seq}",
            )
        elif "ok" not in e:
            self.need(e["error"] in BUSY or undated(e), "K2", "an unexpected error")

    def check_listing(self, e):
        listed = {tag: (first, count, time) for tag, first, count, *time in e.get("ok", [])}
        for tag in {
            t
            for t in ([e["prefix"]] if "/w/" in e["prefix"] else self.by_tag)
            if t.startswith(e["prefix"]) and "ok" in e
        }.union(listed) - self.unsure:
            life = self.life(tag)
            if tag not in listed:
                self.need(not life.surely_held(e["t0"], e["t1"]), "L14/L18", f"{tag} is held, and not listed")
            elif (
                self.need(life.may_be_held(e["t0"], e["t1"]), "L14/L18", f"{tag} is listed, and not held")
                and listed[tag][0]
            ):
                first, count, time = listed[tag]
                self.need(
                    first not in self.log
                    or self.log[first][TIME] is None
                    or time in ([], [self.log[first][TIME]]),
                    "L18",
                    f"the age of {tag}",
                )
                older = self.upto(tag, first - 1)
                self.need(
                    self.upto(tag, first) == first
                    and life.lost_by(first) > e["t0"]
                    and (
                        not older
                        or life.lost_after(older) < e["t1"]
                        or any(x["t0"] < e["t1"] and older < before for x, before in life.give_ups)
                    ),
                    "L18",
                    f"{tag} doesn't begin with {first}",
                )
                self.need(
                    len(self.between(tag, first - 1, self.floor(e["t0"])))
                    <= count
                    <= len(self.between(tag, first - 1, self.ceiling(e["t1"]))),
                    "L18",
                    f"the count of {tag}",
                )

    def check_cut_off(self, e):
        """B5: a call that lies wholly within a time in which its engine had no majority of the sequencers."""
        needs_quorum = e["op"] in ("tail", "probe", "latest", "by_id", "held") or (
            e["op"] == "read" and e["upto"] is None
        )
        self.need(
            "ok" not in e or (not needs_quorum and not (e["op"] == "append" and not e["ok"][1])),
            "B5",
            "a cut-off engine answered",
        )

    def check_size(self, _):
        """L6, roughly: a record doesn't show bytes on disk, but bench's records are alike and the callers'
        sizes are known, so each trim by size should leave about as many bytes.
        """
        end = min([e["t0"] for e in self.ops["trim"]] + [NEVER])
        kept = {
            e["ok"][1]: e["ok"][0] - e["ok"][1]
            for e in sorted(self.ops["probe"], key=lambda e: -e["t1"])
            if "ok" in e and e["ok"][1] > 1 and e["t1"] < end
        }
        floods = [
            (self.floor(e["since"]), self.ceiling(e["t1"] + 1), e["bytes"])
            for e in self.ops["fault"]
            if e["kind"] == "flooded"
        ]
        overhead, benchs = 60, 64
        # Where a flood's larger records may be among those that are left, each may weigh as much as those.
        largest = {
            point: max(
                [benchs] + [size for low, high, size in floods if low < point + count and point <= high]
            )
            for point, count in kept.items()
        }
        sizes = [(r[SEQ], int(r[DATA].partition(":")[0]) * (1 + len(r[ALSO]))) for r in self.log.values()]
        left = {
            point: count * (overhead + largest[point])
            + sum(size for seq, size in sizes if point <= seq <= point + count)
            for point, count in kept.items()
        }
        usual = statistics.median([left[it] for it in left if largest[it] == benchs] or left.values() or [0])
        for point, size in left.items():
            self.need(
                size > 0.7 * usual,
                "L6 (size)",
                f"the trim to {point} left about {size} bytes, where {usual} is usual",
            )

    def check_follower(self, _):
        followed = [e["ok"][SEQ] for e in self.ops["followed"] if e["tag"] and e["ok"][SEQ] <= self.tail]
        self.need(followed == self.by_tag["x/h/0"][: len(followed)], "C18", "follow skipped or repeated")

    def check_followed(self, e):
        if e["ok"][TAG] and e["ok"][SEQ] <= self.tail:
            self.same(e["ok"], e, False)
            self.need(e["ok"][TIME] < 1000 * e["wall"] + 2000, "C17", "a time in the future")

    def check_search(self, e):
        """Erased data in files. An old copy of a disk may bring it back for a while, and a removed node keeps
        its folder.
        """
        excused = {
            name
            for x in self.ops["fault"]
            if x["kind"] in ("old", "rejoin", "replace")
            and not e["final"]
            and x["t1"] < e["t1"] < x["t1"] + 60
            for name in x["nodes"]
        }
        self.need(
            all(path.split("/")[0] in excused for path, _ in e["found"]),
            "L25" if e["where"] == "backup" else "L21/L24 (files)",
            "erased data is in a file",
        )

    def check_restored(self, e):
        """P17. The dispatchers append to a restored log, so its tail is taken from the backup. A restore ends
        the window of IDs.
        """
        self.need(
            self.floor(e["t0"]) <= e["through"] <= self.ceiling(e["t1"]),
            "B1",
            "the backup's tail isn't of its time",
        )
        self.restored_at, has_all = e.get(
            "restored", [0, False]
        )  # Later erasures stay in force, unless the restore warned.
        self.erased_by = self.restored_at * has_all
        self.met["P17 (later erasures)"] += bool(
            has_all
            and e.get("tag")
            and self.life(e["tag"]).erase_sure(self.erased_by) > self.life(e["tag"]).erase_sure(e["t1"])
        )
        e = dict(
            e,
            op=e["op"].split(".")[1],
            t0=max(e["t0"], self.ordered_after(e["through"])),
            t1=min(e["t1"], self.ordered_by(e["through"] + 1)),
        )
        if e["op"] == "read" and "ok" in e:
            e["upto"] = e["upto"] and min(e["upto"], e["through"])
            e["after"] = e["after"] and min(e["after"], e["through"])
            e["ok"] = dict(
                e["ok"], upto=min(e["ok"]["upto"], e["through"]), next=min(e["ok"]["next"], e["through"])
            )
        dict(read=self.check_read, held=self.check_listing, append=self.check_append)[e["op"]](e)
        self.failed = {"P17: " + promise: what for promise, what in self.failed.items()}
        self.met["P17"] += 1

    def check_restores_numbers(self, e):
        """docs/backups.md: sequencers' folders that are sound reach every entry that a storage folder has
        seen.
        """
        reached, seen = (
            int(it[1]) if (it := re.search(words + r" metalog entry (\d+)", e["text"])) else 0
            for words in ("reach", "seen")
        )
        self.need(reached >= seen, "P21 (old folders)", "sound folders look old")

    def check(self):
        self.breaches += [(e["promise"], e["text"]) for e in self.ops["problem"]]
        self.met.update(e["promise"] for e in self.ops["met"])
        for e in self.ops["search"]:
            self.judge(self.check_search, e)
        object_calls.check(self)
        workflow_calls.check(self)
        limit_calls.check(self)
        chosen_calls.check(self)
        gateway_calls.check(self)
        for e in self.ops["restore.said"][
            : 1 + sum(e["t1"] > 0 for e in self.ops["restore.said"])
        ]:  # Later ones meet another history's folders.
            self.judge(self.check_restores_numbers, e)
        for pair in zip(self.audited, self.audited[1:], strict=False):
            self.judge(self.check_order, pair)
        for r in self.log.values():
            self.judge(self.check_record, r, r[TAG])
        if (
            self.shape["size"]
            and self.shape["bench"]
            and not any(self.shape[key] for key in ("age", "trims", "large"))
        ):
            self.judge(self.check_size, "retention.size")
        self.judge(self.check_follower, "x/h/0", "x/h/0")
        rules = dict(
            append=self.check_append,
            read=self.check_read,
            tail=self.check_tail,
            probe=self.check_tail,
            held=self.check_listing,
            followed=self.check_followed,
        )
        rules |= dict.fromkeys(("latest", "by_id", "by_seq"), self.check_lookup) | dict.fromkeys(
            ("erase", "release", "trim"), self.check_command
        )
        for op, rule in rules.items():
            for e in self.ops[op]:
                if witnessed(e) <= self.tail or (
                    not self.ops["problem"] and op == "append"
                ):  # The auditor stops after the last append.
                    self.judge(rule, e, e.get("tag"))
                if any(
                    e.get("engine") in x["engines"] and x["since"] < e["t0"] and e["t1"] < x["t1"]
                    for x in self.cut_offs
                ):
                    self.judge(self.check_cut_off, e)
        self.window, self.lives = 0, {}
        for e in self.ops["restored.read"] + self.ops["restored.held"] + self.ops["restored.append"]:
            self.judge(self.check_restored, e, e.get("tag"))
        return self.breaches


def report(events):
    checker, shown = Checker(events), collections.Counter()
    faults, calls = (
        [e for e in checker.ops["fault"] + checker.ops["weather"] if "span" in e],
        [e for e in events if "t0" in e and e["op"] != "probe"],
    )
    for promise, text in checker.check():
        shown[promise] += 1
        if shown[promise] <= 3:
            print("BREACH", promise, text[:2000])
    tails = sorted((e["t1"], e["ok"][0]) for e in checker.ops["probe"] if "ok" in e)
    print("faults", json.dumps(collections.Counter(e["kind"] for e in faults)))
    print("answers", json.dumps(collections.Counter(e.get("error", "ok") for e in calls)))
    print("judged", json.dumps(checker.met))
    print(
        "totals",
        json.dumps(
            dict(
                log=checker.tail,
                records=len(checker.log),
                calls=len(calls),
                faults=len(faults),
                trims=len(checker.trim_points),
                delayed=sum(p["held"] > 0 for p in checker.ops["passed"]),
                gaps=len(checker.gaps),
                unjudged_tags=len(checker.unsure),
                best_second=max((checker.floor(t + 1) - tail for t, tail in tails), default=0),
                **{name: count for e in checker.ops["counters"] for name, count in e["counts"].items()},
            )
        ),
    )
    print("breaches", json.dumps(shown))
    return 1 if shown else 0


if __name__ == "__main__":
    if "--plant" in sys.argv:
        import planting

        sys.exit(planting.plant(load(sys.argv[1]), sys.argv[3:]))
    sys.exit(report(load(sys.argv[1])))
