"""What a record of calls shows of the log: its records, when each was ordered, where the trim point stood,
and when each tag lost what.

Nothing here is exact, since calls overlap and some never answer. So each moment has an earliest and a latest
time, and an answer is wrong only if it fits no time between.
"""

import bisect
import collections
import itertools
from pathlib import Path

SEQ, TAG, ID, ALSO, TIME, DATA, FLAG = range(7)
ERASED, NEVER, NONE = "$erased", float("inf"), 1 << 62
SLACK = 0.1  # A busy recorder notes a call's start up to this much before the call begins.


def lines_of(path):
    return Path(path).read_text().splitlines(keepends=True)


class AtLeast:
    """A value that only rises. Each pair says that it had reached so much by then."""

    def __init__(self, pairs):
        pairs = sorted(pairs)
        self.times, self.values = (
            [t for t, _ in pairs],
            [0, *itertools.accumulate((v for _, v in pairs), max)],
        )

    def __call__(self, t):
        return self.values[bisect.bisect_left(self.times, t)]

    def passes(self, value):
        at = bisect.bisect_right(self.values, value)
        return self.times[at - 1] if at < len(self.values) else NEVER


class AtMost:
    """A value that only rises. Each pair says that it was no higher until then."""

    def __init__(self, pairs):
        pairs = sorted(pairs)
        self.times, self.values = (
            [t for t, _ in pairs],
            [NONE, *itertools.accumulate((v for _, v in reversed(pairs)), min)][::-1],
        )

    def __call__(self, t):
        return self.values[bisect.bisect_left(self.times, t)]

    def passes(self, value):
        at = bisect.bisect_right(self.values, value)
        return self.times[at - 1] if at else 0


def witnessed(e):
    """A number that the log had reached when this call ended."""
    ok, op = e.get("ok"), e["op"]
    if ok is None or op in ("held", "release", "trim"):
        return e["seq"] if e.get("error") in ("conflict", "id_reused") and op == "append" else 0
    return (
        ok[0] + len(e["entries"]) - 1
        if op == "append"
        else ok["upto"]
        if op == "read"
        else ok
        if op in ("tail", "erase")
        else ok[0]
    )


def strong_tail(e):
    if "ok" in e:
        return (
            e["ok"]
            if e["op"] == "tail"
            else e["ok"][0]
            if e["op"] == "probe"
            else e["ok"]["upto"]
            if e["op"] == "read" and e["upto"] is None
            else None
        )


def rows(e):
    ok = e.get("ok")
    return (
        ok["records"]
        if ok and e["op"] == "read"
        else [ok]
        if ok and e["op"] in ("followed", "latest", "by_id", "by_seq")
        else []
    )


def group(events, key):
    groups = collections.defaultdict(list)
    for e in events:
        groups[key(e)].append(e)
    return groups


def may_apply(e):
    return e.get("outcome") != "not_applied"


class Log:
    def __init__(self, events):
        self.ops = ops = group(events, lambda e: e["op"])
        self.shape = ops["shape"][0]
        events = [e for e in events if "." not in e["op"]]  # The others are those of objects and workflows.
        self.floor = AtLeast((e["t1"], witnessed(e)) for e in events if "who" in e)
        self.calls = collections.defaultdict(list)
        for e in ops["append"]:
            for at, (id, also, data) in enumerate(e["entries"]):
                self.calls[e["tag"], id].append((e, at, also, data))
        self.read_records(events)
        self.find_makers()
        self.ceiling = AtMost(
            [(e["t0"], tail) for e in events if (tail := strong_tail(e)) is not None]
            + [
                (min(e["t0"] for e, _ in makers), seq - 1)
                for seq, makers in self.makers.items()
                if makers and self.log[seq][ID] != ERASED
            ]
        )
        trims = [
            e for e in ops["trim"] if may_apply(e) and (e["upto"] is None or e["before"] <= e["upto"] + 1)
        ]
        probes = [e for e in ops["probe"] if "ok" in e]
        self.trim_sure = AtLeast(
            [(e["t1"], e["before"]) for e in trims if "ok" in e] + [(e["t1"], e["ok"][1]) for e in probes]
        )
        self.trim_cap = AtMost((e["t0"], e["ok"][1]) for e in probes)
        self.trim_asked = AtLeast((e["t0"], e["before"]) for e in trims)
        self.trim_points = {e["before"] for e in trims} | {e["ok"][1] for e in probes}
        self.forget_asked = AtLeast((e["t0"], e["before"]) for e in trims if e["forget"])
        self.forget_sure = AtLeast((e["t1"], e["before"]) for e in trims if e["forget"] and e.get("ok"))
        self.window = self.shape["ids"] * 0.98  # retention.ids
        self.restored_at = 0  # While a restored log is judged: erasures until then may be in force.
        self.restores = [e for e in ops["fault"] if e["kind"] == "restored"]
        self.erases, self.releases = (
            group(filter(may_apply, ops[op]), lambda e: e["tag"]) for op in ("erase", "release")
        )
        self.pieces = group(ops["passed"], lambda p: (p["caller"], p["port"]))
        self.pieces_of = group(sorted(ops["passed"], key=lambda p: p["got"]), lambda p: p["caller"])
        self.hold_ups = [e for e in ops["fault"] if e["kind"] == "held up"]

    def read_records(self, events):
        """The log is what the auditor read. Acknowledgements and other reads add what it saw only as a
        tombstone, or not at all.
        """
        self.audited = [e["ok"] for e in self.ops["followed"] if e["tag"] is None]
        self.log, self.tail = {r[SEQ]: r for r in self.audited if r[TAG]}, self.audited[-1][SEQ]
        self.cut_at = {
            e["ok"][SEQ]: e["ok"][TIME] / 1000 - e["wall"] + e["t1"]
            for e in self.ops["followed"]
            if e["tag"] is None and e["wall"] < 1e17 and not self.shape["clocks"]
        }
        self.gaps = [e for e in self.ops["gap"] if e["tag"] is None]
        others = [r for e in events for r in rows(e) if r[TAG]]
        others += [
            [e["ok"][0] + at, e["tag"], id, also, None, data]
            for e in self.ops["append"]
            if "ok" in e
            for at, (id, also, data) in enumerate(e["entries"])
        ]
        for r in others:
            mine = self.log.get(r[SEQ])
            if (not mine and self.in_gap(r[SEQ] - 1, r[SEQ])) or (
                mine and mine[ID] == ERASED and mine[TAG] == r[TAG]
            ):
                self.log[r[SEQ]] = [*r[:TIME], mine[TIME] if mine else r[TIME], r[DATA]]
        self.seqs, self.by_tag, self.by_id = (
            sorted(self.log),
            collections.defaultdict(list),
            collections.defaultdict(list),
        )
        for seq in self.seqs:
            r = self.log[seq]
            for tag in (r[TAG], *r[ALSO]):
                self.by_tag[tag].append(seq)
            self.by_id[r[TAG], r[ID]].append(seq)
        self.open_calls = group(
            (e for e in self.ops["append"] if e.get("outcome") == "unknown"), lambda e: e["tag"]
        )
        self.unsure = set()  # Tags that may have a record that nobody saw. They aren't judged.
        for gap, e in itertools.product(self.gaps, itertools.chain(*self.open_calls.values())):
            if e["t0"] < self.floor.passes(gap["before"] - 1) and e["t1"] + 20 * bool(
                e["proxied"]
            ) + 4 > self.floor.passes(gap["after"]):
                self.unsure |= {e["tag"], *(tag for _, also, _ in e["entries"] for tag in also)}

    def in_gap(self, low, high):
        return any(low < gap["before"] - 1 and high > gap["after"] for gap in self.gaps)

    def find_makers(self):
        """For each record, the calls that can have made it, each with the record's place in its batch."""
        self.makers = {}
        for seq, r in self.log.items():
            if r[ID] == ERASED:
                found = [
                    (e, at)
                    for e in self.open_calls[r[TAG]]
                    for at, entry in enumerate(e["entries"])
                    if entry[1] == r[ALSO]
                ]
            else:
                found = [
                    (e, at)
                    for e, at, also, data in self.calls[r[TAG], r[ID]]
                    if (also, data) == (r[ALSO], r[DATA]) and may_apply(e)
                ]
            found = [(e, at) for e, at in found if e["t0"] < self.ordered_by(seq)]
            self.makers[seq] = (
                [(e, at) for e, at in found if e.get("ok") == [seq - at, False]]
                or [(e, at) for e, at in found if "ok" not in e or e["ok"][0] == seq - at]
                or found
            )

    def ordered_after(self, seq):
        return self.ceiling.passes(seq - 1) if seq < NONE else NEVER

    def ordered_by(self, seq):
        return self.floor.passes(seq - 1)

    def may_pass(self, seq):
        """The earliest time at which a trim or a retention had the right to pass this record."""
        made = self.ordered_after(seq)
        cut = min(
            made, self.cut_at.get(seq, NEVER)
        )  # It ages from its cut, which may wait for slow disks before anyone can see it.
        return max(
            made,
            0
            if self.shape["size"]
            else min(self.trim_asked.passes(seq), cut + (self.shape["age"] or NEVER) - SLACK),
        )

    def may_forget(self, seq):
        """The earliest time at which a forgetting had the right to pass this record."""
        by_age = self.ordered_after(seq) + (self.shape["forget_age"] or NEVER) - SLACK
        return min(self.forget_asked.passes(seq), by_age)

    def window_after(self, t):
        """The earliest end of a window of IDs that began at this time. A restore ends it."""
        return min([t + self.window] + [max(t, e["since"]) for e in self.restores if e["t1"] > t])

    def passed_after(self, seq):
        return max(self.may_pass(seq), self.trim_cap.passes(seq))

    def passed_by(self, seq):
        return self.trim_sure.passes(seq)

    def arrived_by(self, e):
        """When the last attempt of this call had reached an engine's machine, at the latest."""
        t = e.get("sent", e["t1"])
        if e["proxied"] and e["http"]:
            t = max(
                [t]
                + [
                    p["t1"]
                    for p in self.pieces[e["proxied"], e.get("port")]
                    if e["t0"] < p["got"] and (e.get("lost") or p["got"] < e["t1"])
                ]
            )
        elif e["proxied"]:
            pieces = self.pieces_of[e["proxied"]]
            low, high = (
                bisect.bisect_left(pieces, at, key=lambda p: p["got"]) for at in (e["t0"], t + SLACK)
            )
            t = max([t] + [p["t1"] for p in pieces[low:high]])
        for x in self.hold_ups:  # TCP sends it again only after a pause that has doubled each time.
            if x["since"] < t and e["t0"] < 2 * x["t1"] - x["since"]:
                t = max(t, 2 * x["t1"] - x["since"] + 1)
        return t

    def reach(self, e):
        """The highest number that this erase or release may touch (L13, L20)."""
        return e["upto"] if e["upto"] is not None else self.ceiling(e["t1"])

    def sure_reach(self, e):
        return self.floor(e["t0"]) if e["upto"] is None else e["upto"]

    def after(self, tag, seq):
        at = bisect.bisect_right(seqs := self.by_tag[tag], seq)
        return seqs[at] if at < len(seqs) else NONE

    def upto(self, tag, seq):
        at = bisect.bisect_right(self.by_tag[tag], seq)
        return self.by_tag[tag][at - 1] if at else 0

    def between(self, tag, low, high):
        seqs = self.by_tag[tag] if tag else self.seqs
        return seqs[bisect.bisect_right(seqs, low) : bisect.bisect_right(seqs, high)]


class Life:
    """One tag under the rules of docs/lifetime.md."""

    def __init__(self, log, tag):
        self.log, self.tag, self.seqs = log, tag, log.by_tag[tag]
        self.commands = [x for x in log.releases[tag] if x["before"] is None]
        self.give_ups = [(x, min(x["before"], log.reach(x) + 1)) for x in log.releases[tag] if x["before"]]
        # An end is (newest hold that it ends, its time, the tag's last record then). One list has all that
        # are possible, the other those that are sure.
        self.may_end = [(log.reach(x), x["t0"], log.upto(tag, log.floor(x["t0"]))) for x in self.commands]
        self.sure_end = [
            (log.sure_reach(x), x["t1"], log.upto(tag, log.ceiling(x["t1"])))
            for x in self.commands
            if "ok" in x
        ]
        self.sure_holds, self.may_holds, self.memo = [], [], {}
        # Each whole release: its earliest and latest time, and the newest hold that it is sure to have ended,
        # or None.
        self.wholes = [
            (x["t0"], x["t1"], log.sure_reach(x)) if "ok" in x else (x["t0"], NEVER, None)
            for x in self.commands
        ]
        for at, seq in enumerate(self.seqs):
            if log.log[seq][TAG] != tag or not (makers := log.makers[seq]):
                continue
            holds = [place == 0 and e["hold"] for e, place in makers]
            if all(h is True or (h == "if_new" and at == 0) for h in holds):
                self.sure_holds.append(seq)
            if True in holds or (
                "if_new" in holds and (at == 0 or self.forgotten_after(self.seqs[at - 1]) < NEVER)
            ):
                self.may_holds.append(seq)
            ends = [e for e, place in makers if e["release"] and place == len(e["entries"]) - 1]
            for e in ends:  # L13: it ends no hold that came after its date, or after its call had ended.
                self.may_end.append(
                    (
                        min(seq, log.ceiling(e["t1"]) if e.get("date") is None else e["date"]),
                        log.ordered_after(seq),
                        seq,
                    )
                )
            if len(ends) == len(makers):  # It has landed, so it has ended every earlier hold.
                self.sure_end.append((seq, log.ordered_by(seq), seq))
            if ends:
                self.wholes.append(
                    (log.ordered_after(seq), log.ordered_by(seq), seq if len(ends) == len(makers) else None)
                )
            if ends or any(holds):
                self.memo.clear()
        self.forgettings = [
            *[*itertools.accumulate(map(self.forgotten_after, reversed(self.seqs)), min)][::-1],
            NEVER,
        ]
        self.forgotten = AtLeast(
            (t, seq)
            for seq in self.seqs
            if (t := self.forgotten_by(seq)) < log.ordered_after(log.after(tag, seq))
        )
        asked = AtLeast((x["t0"], log.reach(x)) for x in log.erases[tag])
        self.erase_asked = lambda t: asked(max(t, log.restored_at))
        self.erase_sure = AtLeast(
            (x["t1"], max(log.sure_reach(x), x["ok"] or 0)) for x in log.erases[tag] if "ok" in x
        )

    def kept_until(self, hold):
        """The earliest time at which this hold can stop keeping records (L11, L15)."""
        if ("until", hold) not in self.memo:
            self.memo["until", hold] = min(
                (
                    max(t, self.log.passed_after(max(hold, last)))
                    for reach, t, last in self.may_end
                    if reach >= hold
                ),
                default=NEVER,
            )
        return self.memo["until", hold]

    def ended_by(self, hold):
        if ("by", hold) not in self.memo:
            self.memo["by", hold] = min(
                (max(t, self.log.passed_by(last)) for reach, t, last in self.sure_end if reach >= hold),
                default=NEVER,
            )
        return self.memo["by", hold]

    def lost_after(self, seq):
        """The earliest time at which the tag can have lost this record."""
        if seq not in self.memo:
            log = self.log
            t = passed = log.passed_after(seq)
            while (
                t < NEVER
                and (at := bisect.bisect_right(self.sure_holds, max(seq, log.floor(t))))
                and self.kept_until(self.sure_holds[at - 1]) > t
            ):
                t = self.kept_until(self.sure_holds[at - 1])
            self.memo[seq] = min(
                [t]
                + [
                    max(x["t0"], passed)
                    for x, before in self.give_ups
                    if t > passed and seq < before and not self.surely_undone(x, passed)
                ]
            )
        return self.memo[seq]

    def surely_undone(self, x, by):
        """L17: after this `release --before`, a whole release and then a hold have come by that time."""
        log = self.log
        holds = (
            [hold for hold in self.sure_holds if hold > log.reach(x) and log.ordered_by(hold) < by]
            if "ok" in x
            else []
        )
        return any(
            ended is not None
            and x["t1"] < since
            and until < log.ordered_after(hold)
            and not any(ended < other < hold for other in self.may_holds)
            for hold in holds
            for since, until, ended in self.wholes
        )

    def may_be_undone(self, x, by):
        latest = max(
            (self.log.ordered_by(hold) for hold in self.may_holds if self.log.ordered_after(hold) < by),
            default=0,
        )
        return any(max(x["t0"], since) < min(until, latest) for since, until, _ in self.wholes)

    def unheld_by(self, seq):
        """The time by which a trim has passed this record, and no hold has been at work since. Until then no
        forgetting applies to the tag.
        """
        t = self.log.passed_by(seq)
        while (
            t < NEVER
            and (at := bisect.bisect_right(self.may_holds, self.log.ceiling(t)))
            and self.ended_by(self.may_holds[at - 1]) > t
        ):
            t = self.ended_by(self.may_holds[at - 1])
        return t

    def lost_by(self, seq):
        """The time by which the tag must have lost this record (L2, L12, L15, L16, L17)."""
        if -seq not in self.memo:
            t, passed = self.unheld_by(seq), self.log.passed_by(seq)
            for x, _ in self.give_ups if t > passed else []:
                if (
                    "ok" in x
                    and seq < x["before"]
                    and (passed < x["t0"] or self.surely_held(x["t0"], x["t1"]))
                    and not self.may_be_undone(x, passed)
                ):
                    t = min(t, max(x["t1"], passed))
            for x in self.commands if t > passed else []:
                t = min(t, self.taken_by(x, seq))
            self.memo[-seq] = t
        return self.memo[-seq]

    def taken_by(self, x, seq):
        """L15, L17: a trim had passed all the tag's records when this release began, and a hold that came
        later isn't its concern.
        """
        log = self.log
        dated = self.log.reach(x) if x["upto"] is None else x["upto"]
        last = log.upto(self.tag, max(dated, log.ceiling(x["t0"])))
        later = log.after(self.tag, last)
        sure = (
            "ok" in x and seq <= last <= log.sure_reach(x) and log.passed_by(last) < log.ordered_after(later)
        )
        sure = sure and (
            later in self.sure_holds or x["t1"] < log.ordered_after(later)
        )  # A plain record may have come just before the release.
        sure = sure and not any(
            reach >= later and t < x["t1"] for reach, t, _ in self.may_end
        )  # It may have come after that hold's own release.
        return max(x["t1"], log.passed_by(last)) if sure else NEVER

    def forgotten_by(self, seq):
        """L9. A forgetting spares a released tag until a window after the next trim, so one that passes the
        release is sure.
        """
        log = self.log
        if (t := log.forget_sure.passes(seq)) == NEVER or not (self.may_holds or log.releases[self.tag]):
            return t
        free = max([self.unheld_by(seq)] + [log.arrived_by(x) + 4 for x in log.releases[self.tag]])
        return log.forget_sure.passes(log.ceiling(free) + 1) if free < NEVER else NEVER

    def surely_held(self, t0, t1):
        at = bisect.bisect_right(self.sure_holds, self.log.floor(t0))
        return at and not any(reach >= self.sure_holds[at - 1] and t < t1 for reach, t, _ in self.may_end)

    def may_be_held(self, t0, t1):
        at = bisect.bisect_right(self.may_holds, self.log.ceiling(t1))
        return at and not any(reach >= self.may_holds[at - 1] and t < t0 for reach, t, _ in self.sure_end)

    def forgotten_after(self, seq):
        """The earliest time at which the tag can have been made new while this was its last record (L9)."""
        log = self.log
        t, later = log.may_forget(seq), log.ordered_by(log.after(self.tag, seq))
        return t if t < later and (t := max(t, log.window_after(self.lost_after(seq)))) < later else NEVER

    def may_have_forgotten(self, seq, t):
        return self.forgettings[bisect.bisect_left(self.seqs, seq)] < t

    def may_be_erased(self, seq, t):
        return self.log.log[seq][TAG] == self.tag and seq <= self.erase_asked(t)
