"""Callers of shared state, transactions, queues, locks and a saved position, and the rules for their answers.

A key's state is [depth, name, padding]. Each run of a reducer draws a new name, and notes which state it came
from. So the last state names the whole chain of operations that counted, also of those whose callers got no
answer.
"""

import collections
import contextlib
import itertools
import os
import re
import struct
import sys
import threading
import time

from model import NEVER, AtLeast, group, may_apply

now = time.monotonic
PREFIX, INITIAL = "xo/key/", [0, "", ""]
KEYS = ["a!", "b", "c", "d", "e!", "f", "g"]  # Those with "!" get erased.
QUEUES, LOCKS, ATTEMPTS = ["xo/queue/0", "xo/queue/1", "xo/queue/backlog"], ["xo/lock/0", "xo/lock/1"], 3
BUSY = ("unavailable", "overloaded", "disk_full")


def state_for(sdk, write, release=None):
    import metalog

    def step(keys, states, id):
        name = os.urandom(6).hex()
        write(op="key.run", id=id, name=name, keys=keys, olds=[s[:2] for s in states], t1=now())
        return [[s[0] + 1, name, "." * (2000 if name < "2" else 0)] for s in states], name

    def reducer(state, op):
        if op.get("release") != release:
            write(op="key.stranger", id=op["id"], release=release, t1=now())
        if op.get("fails") and state[0] % 2:
            raise ZeroDivisionError(op["id"])
        (state,), name = step([op["key"]], [state], op["id"])
        return state, name

    return metalog.State(sdk, PREFIX, reducer, initial=INITIAL, reducer_id=release), step


class User:
    def __init__(self, caller):
        import metalog

        self.m, self.me, self.rng, self.sent, self.puts = metalog, caller, caller.rng, [], []
        self.taken = []
        self.release = self.rng.choice(["old", "new", "new"])  # As during a deploy.
        self.state, self.transition = state_for(caller.sdk, caller.write, self.release)

    def id(self):
        self.me.count += 1
        return f"{self.me.name}-{self.me.count}"

    def call(self, op, action, **args):
        if self.me.proxied and self.rng.random() < 0.03:
            self.me.due = self.rng.choice([0.05, 0.2, 0.5, 1.2, 3, 7])
            self.me.order_delay(self.rng.randrange(2))
        return self.me.record(op, action, **args)

    def change(self, id, keys, fails, after):
        def action():
            try:
                if len(keys) > 1:
                    return self.state.transact(
                        keys, lambda states: self.transition(keys, states, id), id=id, after=after
                    )
                op = dict(id=id, key=keys[0], fails=fails, release=self.release)
                return self.state.apply(keys[0], op, id=id, after=after)
            except ZeroDivisionError as e:
                raise self.m.MetalogError("reducer" if e.args == (id,) else "another's exception", "") from e

        return self.call("key.change", action, id=id, keys=keys, after=after)

    def get(self, keys):
        self.call("key.get", lambda: [s[:2] for s in self.state.get_many(keys)], keys=keys)

    def use_keys(self):
        rng, x = self.rng, self.rng.random()
        if x < 0.6:
            keys = rng.sample(KEYS, rng.choice([2, 2, 3, 5])) if x < 0.2 else [rng.choice(KEYS + ["b"] * 4)]
            self.sent = [
                *self.sent[-60:],
                (self.id(), keys, rng.random() < 0.1, self.me.tail() if rng.random() < 0.3 else None),
            ]
            for _ in range(3):
                if self.change(*self.sent[-1]).get("outcome") != "unknown" or rng.random() < 0.3:
                    break
        elif x < 0.68 and self.sent:
            self.change(*rng.choice(self.sent))
        elif x < 0.69:
            key = rng.choice([k for k in KEYS if "!" in k])
            self.call("key.erase", lambda: self.state.erase(key), key=key)
        else:
            self.get(rng.sample(KEYS, rng.choice([1, 1, 3, len(KEYS)])))

    def take(self, name, most, wait, lease):
        jobs, queue = (
            [],
            self.m.Queue(self.me.sdk, name, lease=lease, attempts=2**32 if "$" in name else ATTEMPTS),
        )
        self.call(
            "queue.take",
            lambda: (
                jobs.extend(queue.take(most, wait=wait))
                or [[j.id, j.body, j.attempt, j.receipt] for j in jobs]
            ),
            queue=name,
            most=most,
            lease=lease,
        )
        return jobs

    def settle(self, job, how, *seconds):
        self.call(
            "queue.settle",
            lambda: getattr(job, how)(*seconds),
            queue=job.queue.name,
            id=job.id,
            receipt=job.receipt,
            how=how,
            seconds=sum(seconds),
        )

    def new_put(self, name):
        delay = self.rng.choice([0, 0, 0, 0, 0.3, 2]) * (not self.me.c.shape["clocks"])
        self.puts = [*self.puts[-20:], (name, self.id(), delay)]
        return self.puts[-1]

    def put_many(self, name):
        """It is noted as a put of each job. An error that names IDs says that the others are put."""
        old = [it for it in self.puts if it[0] == name]
        puts = self.rng.sample(old, min(len(old), self.rng.choice([0, 0, 1, 4])))
        puts += [self.new_put(name) for _ in range(self.rng.choice([not puts, 2, 6]))]
        self.rng.shuffle(puts)
        jobs = [self.m.NewJob([id], id, delay) for _, id, delay in puts]
        queue, ids = self.m.Queue(self.me.sdk, name), [job.id for job in jobs]
        e = self.call("queue.put_many", lambda: queue.put_many(jobs), queue=name, ids=ids)
        named = re.search(r"every job is put, except for the IDs (.*?): ", e.get("message", ""))
        for _, id, delay in puts:
            if "ok" in e or (named and f'"{id}"' not in named[1]):
                answer = dict(ok=True)
            else:
                is_its_own = not named or "," not in named[1]
                answer = dict(error=e["error"] if is_its_own else "unavailable", outcome=e["outcome"])
            self.me.write(op="queue.put", queue=name, id=id, delay=delay, t0=e["t0"], t1=e["t1"], **answer)

    def ack_many(self, jobs):
        queue = jobs[0].queue
        e = self.call("queue.ack_many", lambda: [job.receipt for job in queue.ack_many(jobs)])
        for job in jobs:
            if "ok" not in e:
                answer = dict(error=e["error"], outcome=e["outcome"])
            else:
                answer = dict(error="conflict") if job.receipt in e["ok"] else dict(ok=None)
            answer |= dict(queue=queue.name, id=job.id, receipt=job.receipt, t0=e["t0"], t1=e["t1"])
            self.me.write(op="queue.settle", how="ack", seconds=0, **answer)

    def use_queues(self):
        rng, name = self.rng, self.rng.choice(QUEUES[:2])
        in_batches = "upgrade" not in self.me.c.shape and rng.random() < 0.25
        if rng.random() < 0.65 - 0.25 * in_batches:
            if in_batches:
                return self.put_many(name)
            is_new = not self.puts or rng.random() < 0.9
            name, id, delay = self.new_put(name) if is_new else rng.choice(self.puts)
            return self.call(
                "queue.put",
                lambda: list(self.m.Queue(self.me.sdk, name).put([id], id=id, delay=delay)),
                queue=name,
                id=id,
                delay=delay,
            )
        jobs = self.take(name, rng.choice([1, 3, 8]), rng.choice([0, 0, 0.3]), rng.choice([0.3, 1, 2]))
        if in_batches:  # With some old deliveries, which may be done, dead or another's by now.
            late = [job for job in self.taken if job.queue.name == name]
            jobs += rng.sample(late, min(len(late), rng.choice([0, 3])))
            return jobs and self.ack_many(jobs)
        self.taken = [*self.taken[-40:], *jobs]
        for job in jobs:
            x = rng.random()
            if x < 0.15:
                for _ in range(rng.choice([1, 2])):
                    self.settle(job, "extend", rng.choice([0.3, 2.5]))
            if x < 0.1:
                continue
            self.settle(job, "ack") if x < 0.65 else self.settle(
                job, "retry", rng.choice([0, 0.4])
            ) if x < 0.85 else None

    def use_backlog(self):
        """Thousands of jobs await a retry, so that the queue parks them. Some are acknowledged late."""
        rng, name = self.rng, QUEUES[2]
        queue = self.m.Queue(self.me.sdk, name)
        if self.me.count < 3500:
            delays = rng.choice([[0], [0], [0.2], [0.2, 1.5, 5]] if not self.me.c.shape["clocks"] else [[0]])
            jobs = [self.m.NewJob([id], id, rng.choice(delays)) for id in (self.id() for _ in range(100))]
            e = self.call(
                "queue.put_many", lambda: queue.put_many(jobs), queue=name, ids=[it.id for it in jobs]
            )
            answer = {key: e[key] for key in ("ok", "error", "outcome") if key in e} | dict(
                t0=e["t0"], t1=e["t1"]
            )
            for job in jobs:
                self.me.write(op="queue.put", queue=name, id=job.id, delay=job.delay, **answer)
        jobs = self.take(name, 100, 0.3, 4)
        again = [
            (job, rng.uniform(2, 25)) for job in jobs if rng.random() < [0.95, 0.6, 0.1][job.attempt - 1]
        ]
        query = dict(name=name, action="retry")
        requests = [
            self.m.request.api(
                "POST", "/v1/queues/settle", dict(query, receipt=job.receipt, delay=round(after, 3))
            )
            for job, after in again
        ]
        t0, results, t1 = now(), self.me.sdk.gather(requests), now()
        for (job, after), result in zip(again, results, strict=True):
            answer = (
                dict(error=result.code, outcome=result.outcome)
                if isinstance(result, Exception)
                else dict(ok=None)
            )
            answer |= dict(queue=name, id=job.id, receipt=job.receipt, t0=t0, t1=t1)
            self.me.write(op="queue.settle", how="retry", seconds=after - 0.001, **answer)
        self.taken += [job for job, _ in again]
        receipts = {job.receipt for job, _ in again}
        done = [job for job in jobs if job.receipt not in receipts][:97] + rng.sample(
            self.taken, min(len(self.taken), 3)
        )
        done and self.ack_many(done)
        if rng.random() < 0.05:
            self.call("queue.size", lambda: queue.size().depth, queue=name)

    def use_locks(self):
        rng, name, lease = self.rng, self.rng.choice(LOCKS), self.rng.choice([0.2, 0.5, 1.5])
        lock = self.m.Lock(self.me.sdk, name, lease=lease)
        if fence := self.call(
            "lock.acquire", lambda: lock.acquire(wait=rng.choice([0, 0.3, 1.5])), lock=name, lease=lease
        ).get("ok"):
            for _ in range(rng.choice([0, 0, 1, 3])):
                time.sleep(rng.choice([0, 0.02, 0.15]))
                self.call("lock.renew", lambda: lock.renew(fence), lock=name, fence=fence, lease=lease)
            time.sleep(rng.choice([0, 0.005, 0.05]))
            rng.random() < 0.93 and self.call(
                "lock.release", lambda: lock.release(fence), lock=name, fence=fence
            )

    def follow(self):
        """Follows a held tag for a few pages, from its saved position."""
        pages, times = [], []

        def action():
            for page in self.me.sdk.follow_pages("x/h/2", page_size=3, position="xo/position"):
                times.append(now())
                pages.append([r.seq for r in page.records])
                if self.rng.random() < 0.3 or not page.more:
                    return True

        if "ok" in self.me.append("x/h/2", [self.me.entry()]):
            self.me.record("position.follow", action, pages=pages, times=times, timeout=self.me.timeout)
        time.sleep(0.1)

    def forge(self):
        """Writes a queue's value that points at what isn't there, and uses it. That is not judged."""
        rng, sdk = self.rng, self.me.sdk
        queue = self.m.Queue(sdk, "xo/forged", lease=1, attempts=1)

        def lane(first):
            count, phase = rng.choice([0, 3, 1024]), rng.choice([0, 0, 1, 2, 3])
            jobs = (struct.pack("<QBIIBIQ", first + n, phase, 0, 0, 0, 0, 0) for n in range(count))
            return struct.pack("<QQI", first + count, count, count) + b"".join(jobs)

        with contextlib.suppress(self.m.MetalogError):
            first = queue.put(0).seq
            time.sleep(rng.choice([0.2, 2]))
            sdk.append(queue.name, b"\x01" + lane(first) + lane(first), id=f"$queue/{self.id()}/0")
            queue.ack_many(queue.take(rng.choice([1, 100])))
        time.sleep(1)

    def work(self, step):
        while not self.me.shared.stop.value:
            step(self)
            time.sleep(self.rng.choice([0, 0, 0.002, 0.03]))


def run(c, seed, shared):
    from log_calls import Caller

    steps, failed = (
        [User.use_backlog] * 3
        if c.shape["backlog"]
        else [User.follow]
        + [User.use_keys] * 6
        + [User.use_queues] * 4
        + [User.use_locks] * 4
        + [User.forge],
        threading.Event(),
    )
    threading.excepthook = lambda problem: (threading.__excepthook__(problem), failed.set())
    threads = [
        threading.Thread(
            target=User(
                Caller(c, f"wo{n}", seed, shared, proxied=(40 + n) * bool(n % 2 and c.shape["delays"]))
            ).work,
            args=(step,),
        )
        for n, step in enumerate(steps)
    ]
    [t.start() for t in threads]
    [t.join() for t in threads]
    sys.exit(failed.is_set())


def read_keys(caller):
    User(caller).get([*KEYS, "stock"])


def finish(caller):
    """After a trim of everything: reads the keys, empties the queues, and takes the locks."""
    user = User(caller)
    read_keys(caller)
    for name in [*QUEUES, *(q + "/$dead" for q in QUEUES)] * caller.c.shape["objects"]:
        queue, end = user.m.Queue(caller.sdk, name), now() + 30
        while (size := queue.size()).depth and now() < end:
            if jobs := user.take(name, 100, 0.3, 30):
                [user.settle(job, "ack") for job in jobs] if len(jobs) < 10 else user.ack_many(jobs)
                end = now() + 30
        caller.write(
            op="queue.drained", queue=name, depth=size.depth, left=len(user.take(name, 1, 0, 30)), t1=now()
        )
    for name in LOCKS * caller.c.shape["objects"]:
        user.call(
            "lock.acquire",
            lambda name=name: user.m.Lock(caller.sdk, name, lease=1).acquire(wait=30),
            lock=name,
            lease=1,
            last=True,
        )


def drain_restored(caller):
    import metalog

    for name in QUEUES:
        ids, end = [], now() + 20 + 40 * caller.c.shape["backlog"]
        jobs = metalog.Queue(caller.sdk, name, attempts=ATTEMPTS)
        for queue in jobs, jobs.dead_letters:
            while queue.size().depth and now() < end:
                ids += [job.ack() or job.body[0] for job in queue.take(100, wait=0.3)]
        caller.write(op="queue.restored", queue=name, ids=ids, t0=0)


def check(c):
    def need(holds, promise, what, *subjects):
        c.met[promise] += 1
        holds or c.breaches.append((promise, f"{what}: {subjects}"))
        return holds

    for op, events in list(c.ops.items()):
        for e in events if op.split(".")[0] in ("key", "queue", "lock", "position") else []:
            allowed = BUSY + {
                "key.change": ("reducer", "trimmed"),
                "key.erase": ("conflict", "trimmed"),
                "queue.put": ("trimmed", "id_reused"),
                "queue.put_many": ("trimmed", "id_reused"),
                "lock.renew": ("conflict",),
            }.get(op, ("conflict",) * (e.get("how") in ("extend", "ack")))
            "error" in e and need(
                e["error"] in allowed or (e["error"] == "trimmed" and (c.window < 100 or c.restores)),
                "K2 (objects)",
                "an unexpected error",
                e,
            )
    for e in c.ops["key.stranger"]:
        need(False, "O3", "a reducer ran an operation that was meant for another release", e)
    check_keys(c, need)
    check_queues(c, need)
    check_locks(c, need)
    saved = handled = 0
    for e in c.ops["position.follow"] if "x/h/2" not in c.unsure else []:
        if seqs := [seq for page in e["pages"] for seq in page]:
            need(
                seqs == c.between("x/h/2", seqs[0] - 1, seqs[-1]) and c.upto("x/h/2", seqs[0] - 1) <= handled,
                "O17",
                f"it skips, after {handled}",
                e,
            )
            need(seqs[0] > saved, "O17", f"it goes back behind {saved}, which was saved", e)
            times = e.get("times") or [0, NEVER]  # After a save that has timed out, it reads on.
            quick = next(
                (
                    at
                    for at, (a, b) in enumerate(itertools.pairwise(times))
                    if b - a > e.get("timeout", 0) - 0.01
                ),
                -1,
            )
            handled, saved = (
                max(handled, seqs[-1]),
                max([saved] + [seq for page in e["pages"][:quick] for seq in page]),
            )


def check_keys(c, need):
    runs, changes = {e["name"]: e for e in c.ops["key.run"]}, group(c.ops["key.change"], lambda e: e["id"])
    parent = {
        (key, name): old[1]
        for name, e in runs.items()
        for key, old in zip(e["keys"], e["olds"], strict=False)
    }
    erasures = group(c.ops["key.erase"], lambda e: e["key"])
    # A run has counted by the time at which anyone was shown its state, or given its answer.
    counted = collections.defaultdict(lambda: NEVER)
    sightings = [(e["ok"], e["t1"]) for e in c.ops["key.change"] if "ok" in e] + [
        (s[1], e["t1"]) for e in c.ops["key.get"] for s in e.get("ok", [])
    ]
    for name, t in sightings + [(s[1], e["t1"]) for e in runs.values() for s in e["olds"] if e["keys"][1:]]:
        if name and need(name in runs, "O3", "a state that no reducer made", name):
            counted[name] = min(counted[name], t)
    for name in sorted(runs, key=lambda name: -runs[name]["t1"]):  # And so have those that it stems from.
        for _, old in runs[name]["olds"] if name in counted else []:
            if old:
                counted[old] = min(counted[old], counted[name])
    counted, child = dict(counted), {}
    c.counted_ids = collections.Counter(runs[name]["id"] for name in counted)
    for name in sorted(counted, key=counted.get):
        for key in runs[name]["keys"]:
            if parent[key, name] or "!" not in key:
                other = child.setdefault((key, parent[key, name]), name)
                need(
                    other == name,
                    "O1/O7",
                    f"two operations counted on one state of {key}",
                    runs[name],
                    runs[other],
                )
    for id, names in group(counted, lambda name: runs[name]["id"]).items():
        calls = changes.get(id, [])
        need(
            not calls or any(map(may_apply, calls)),
            "O4/K2",
            "an operation counted that was not applied",
            calls,
        )
        if (
            need(
                len(names) == 1 or (len(calls) > 1 and calls[0]["after"] is None),
                "O2/O6",
                "one call, or a dated operation, counted twice",
                calls,
                [runs[n] for n in names],
            )
            and names[1:]
        ):
            first, second = sorted(names, key=counted.get)[:2]
            need(
                "upgrade" in c.shape  # Chosen IDs count only from the finalizing on.
                and counted[second] > c.window_after(c.passed_after(c.floor(runs[first]["t1"]) + 1)),
                "O2/L26",
                "a repeat within the window counted",
                calls,
                runs[first],
                runs[second],
            )
    for e in c.ops["key.change"]:
        "ok" in e and need(runs.get(e["ok"], {}).get("id") == e["id"], "O2", "another operation's answer", e)
    root = {}
    for name in sorted(runs, key=lambda name: runs[name]["t1"]):
        for key in runs[name]["keys"]:
            root[key, name] = root.get((key, parent[key, name]), name)
    by_key = {
        key: AtLeast((t, runs[name]["t1"]) for name, t in counted.items() if key in runs[name]["keys"])
        for key in [*KEYS, "stock"]
    }
    # Those that counted were made of states that were current when the reducer ran.
    views = [
        (e["t0"], e["t1"], dict(zip(e["keys"], e["ok"], strict=False)), e)
        for e in c.ops["key.get"]
        if "ok" in e
    ]
    views += [
        (
            runs[name]["t1"],
            counted[name],
            dict(zip(runs[name]["keys"], runs[name]["olds"], strict=False)),
            runs[name],
        )
        for name in counted
    ]
    for t0, t1, view, e in views:
        restored_at, has_all = e.get(
            "restored", [0, False]
        )  # Later erasures stay in force, unless the restore warned.
        t1 = max(t1, restored_at)
        for key, (_, name) in view.items():
            later = child.get((key, name))
            need(
                not later or counted[later] > t0,
                "O3",
                f"a stale state of {key}, which {later} had replaced by {counted.get(later)}",
                e,
            )
            if not name and (made := by_key[key](t0)):
                need(
                    any(x["t0"] < t1 and may_apply(x) for x in erasures[key]),
                    "O3/O8",
                    f"{key} has lost its state",
                    e,
                )
                need(
                    any(
                        x["t0"] < t1 and (("ok" not in x and may_apply(x)) or x["t1"] > made)
                        for x in erasures[key]
                    ),
                    "O10/L13",
                    f"{key} has lost a state that was made at {made}, after every erasure had ended",
                    e,
                )
            for x in erasures[key] if name in runs else []:
                if "ok" in x and x["t1"] < max(t0, restored_at * has_all):
                    need(
                        counted.get(root[key, name], NEVER) > x["t0"],
                        "O10",
                        f"{key} stems from an erased state",
                        e,
                        x,
                    )
            for other in set(runs[name]["keys"]) & set(view) if name in runs else []:
                need(
                    (not view[other][1] and "!" in other) or view[other][1] != parent[other, name],
                    "O7",
                    f"{key} has a transaction that {other} lacks",
                    e,
                )
    # Serializable: no cycle of "came before".
    after, waits = collections.defaultdict(list), collections.Counter()
    for at, (_, _, view, e) in enumerate(views):
        me = e.get("name", at)
        for key, (_, name) in view.items():
            for a, b in ((name, me), (me, child.get((key, name)))):
                if a != "" and b is not None and a != b:
                    after[a].append(b)
                    waits[b] += 1
    free = [a for a in list(after) if not waits[a]]
    while free:
        for b in after[free.pop()]:
            waits[b] -= 1
            waits[b] or free.append(b)
    views and need(not +waits, "O7", "no serial order has these", list(+waits)[:5])


def check_queues(c, need):
    puts, settles = (
        group(c.ops["queue.put"], lambda e: e["id"]),
        group(c.ops["queue.settle"], lambda e: (e["queue"], e["receipt"])),
    )
    given = [
        dict(
            take=e,
            id=body[0],
            job_id=id,
            attempt=attempt,
            seq=int(receipt.split("-")[0]),
            delivery=int(receipt.split("-")[1]),
            settles=settles[e["queue"], receipt],
        )
        for e in c.ops["queue.take"]
        for id, body, attempt, receipt in e.get("ok", [])
    ]
    jobs, by_id = group(given, lambda d: d["seq"]), group(given, lambda d: d["id"])

    def leased_until(d):
        """The earliest end of this delivery's lease. No extension shortens it."""
        end, doubt = d["take"]["t0"] + d["take"]["lease"], NEVER
        for x in d["settles"]:
            if x["how"] == "extend" and "ok" in x:
                end = max(end, x["t0"] + x["seconds"])
            elif x["how"] == "retry" and may_apply(x):
                doubt = min(
                    doubt, x["t0"] + x["seconds"] * (not c.shape["clocks"] and d["attempt"] < ATTEMPTS)
                )
        return min(end, doubt) - 0.003

    for _seq, deliveries in jobs.items():
        deliveries.sort(key=lambda d: d["delivery"])
        first, dead = deliveries[0], "$" in deliveries[0]["take"]["queue"]
        calls = [
            e for e in puts[first["id"]] if may_apply(e) and first["take"]["queue"].startswith(e["queue"])
        ]
        if (
            need(calls and (dead or first["job_id"] == first["id"]), "O11/K2", "a job that nobody put", first)
            and not c.shape["clocks"]
        ):
            need(
                first["take"]["t1"] > calls[0]["t0"] + calls[0]["delay"] - 0.003,
                "O13",
                "a job before its delay",
                first,
                calls,
            )
        need(dead or deliveries[-1]["attempt"] <= ATTEMPTS, "O12", "too many attempts", deliveries[-1])
        for a, b in itertools.pairwise(deliveries):
            need(
                a["delivery"] < b["delivery"] and a["attempt"] < b["attempt"],
                "O11",
                "one delivery went to two consumers",
                a,
                b,
            )
            need(b["take"]["t1"] > leased_until(a), "O11/O14", "delivered during another's lease", a, b)
            for x in a["settles"]:
                if x["how"] == "retry" and "ok" in x and x["t1"] < a["take"]["t0"] + a["take"]["lease"]:
                    is_due = b["take"]["t1"] > x["t0"] + x["seconds"] - 0.003 or c.shape["clocks"]
                    need(is_due, "O13 (retry)", "delivered before its retry was due", a, b)
                need(
                    "ok" not in x or x["how"] != "ack" or x["t1"] > b["take"]["t0"],
                    "O11 (ack)",
                    "delivered after its acknowledgement",
                    a,
                    b,
                )
                need(
                    "ok" not in x or x["how"] != "extend" or x["t0"] < b["take"]["t1"],
                    "O13",
                    "extended after it went to another",
                    a,
                    b,
                )
        done = min(
            [x["t0"] for d in deliveries for x in d["settles"] if x["how"] == "ack" and may_apply(x)]
            + [NEVER]
        )  # An earlier consumer's counts too.
        for d in deliveries:
            for x in d["settles"]:
                x.get("error") == "conflict" and need(
                    x["t1"] > min(done if x["how"] == "extend" else NEVER, leased_until(d)),
                    "O14",
                    "a call was refused during the lease",
                    d,
                )
                if x.get("error") == "conflict" and x["how"] == "ack" and c.ops["queue.drained"]:
                    need(
                        not dead and any("$" in it["take"]["queue"] for it in by_id[d["id"]]),
                        "O12 (ack)",
                        "an acknowledgement was refused, and the job is no dead letter",
                        d,
                    )
    for id, deliveries in by_id.items():
        live, dead = (
            [d for d in deliveries if ("$" in d["take"]["queue"]) == is_dead] for is_dead in (False, True)
        )
        for some in (live, dead):
            if len(seqs := sorted({d["seq"] for d in some})) > 1:
                need(
                    c.ordered_by(seqs[1]) > c.window_after(c.passed_after(seqs[0])),
                    "O2 (jobs)",
                    "one ID made two jobs within the window",
                    seqs,
                    puts[id],
                )
            some and need(
                len(seqs) <= len(puts[id]),
                "L12 (jobs)" if some is live else "O12",
                "one call made two jobs",
                seqs,
                puts[id],
                some,
            )
        if dead and len(puts[id]) == 1 and len({d["seq"] for d in live}) == 1:
            need(
                not any(
                    x["how"] == "ack" and "ok" in x and x["t1"] < leased_until(d)
                    for d in live
                    for x in d["settles"]
                ),
                "O12",
                "an acknowledged job is a dead letter",
                live,
                dead,
            )
            remembered = c.window_after(c.passed_after(min(d["seq"] for d in dead)))
            need(
                not any(
                    x["how"] == "ack" and "ok" in x and x["t1"] < remembered
                    for d in live
                    for x in d["settles"]
                ),
                "O12 (late ack)",
                "a dead letter's job was acknowledged",
                live,
                dead,
            )
    for e in c.ops["queue.put"]:
        if e.get("error") == "id_reused":
            need(
                any(
                    x["how"] == "ack" and x["t0"] < e["t1"] and may_apply(x)
                    for d in by_id.get(e["id"], [])
                    if "$" in d["take"]["queue"]
                    for x in d["settles"]
                ),
                "O12 (put back)",
                "an ID is refused, and no dead letter of it was acknowledged",
                e,
            )
    for e in c.ops["queue.size"]:
        acks = [
            (x, d["id"])
            for d in given
            if d["take"]["queue"] == e["queue"]
            for x in d["settles"]
            if x["how"] == "ack"
        ]
        mine = [x for x in c.ops["queue.put"] if x["queue"] == e["queue"]]
        gone = {id for x, id in acks if x["t0"] < e["t1"]} | {
            d["id"] for d in given if "$" in d["take"]["queue"]
        }
        least = len({x["id"] for x in mine if "ok" in x and x["t1"] < e["t0"]} - gone)
        most = len(
            {x["id"] for x in mine if x["t0"] < e["t1"]}
            - {id for x, id in acks if "ok" in x and x["t1"] < e["t0"]}
        )
        "ok" in e and need(
            least <= e["ok"] <= most, "O13/O20 (size)", f"it must be from {least} to {most}", e
        )
        c.met["O20 (parked)"] += least > 4096
    for e in c.ops["queue.put_many"]:
        earlier = {id: [x for x in puts[id] if x["t0"] < e["t0"]] for id in e["ids"]}
        seqs = {id: {d["seq"] for d in by_id.get(id, []) if "$" not in d["take"]["queue"]} for id in e["ids"]}
        for id, is_duplicate in zip(e["ids"], e.get("ok", []), strict=False):
            if (
                any("ok" in x for x in earlier[id])
                and len(seqs[id]) == 1
                and c.window > 100
                and not c.restores
            ):
                need(is_duplicate, "O18", f"{id} had been put", e, earlier[id])
        # An SDK's own retry meets its first attempt's jobs, so only new jobs of one call are judged.
        if all(len(puts[id]) == 1 for id in e["ids"]) and c.ops["queue.drained"]:
            is_given = [id in by_id for id in e["ids"]]
            need(len(set(is_given)) == 1, "O18 (together)", "only some new jobs were put", e, is_given)
            row = [min(seqs[id]) - at for at, id in enumerate(e["ids"]) if seqs[id]]
            need(len(set(row)) <= 1, "O18 (in order)", "new jobs don't stand in a row", e, seqs)
    for e in c.ops["queue.restored"]:
        for id, calls in puts.items():
            acks = [(x, d) for d in by_id.get(id, []) for x in d["settles"] if x["how"] == "ack"]
            if any("ok" in x and x["t1"] < e["t0"] and x["queue"] == e["queue"] for x in calls) and not any(
                x["t0"] < e["t1"] for x, _ in acks
            ):
                need(id in e["ids"], "O1 (restored)", "a restored queue lacks a job", calls, e["t0"], e["t1"])
            elif len(calls) == 1 and any(
                "ok" in x and x["t1"] < min(e["t0"], leased_until(d)) for x, d in acks
            ):
                need(
                    id not in e["ids"],
                    "O1 (restored)",
                    "a restored queue has a job that was done",
                    calls,
                    acks,
                    e["t0"],
                )
    for e in c.ops["queue.drained"]:
        need(
            not e["depth"] and not e["left"],
            "O13 (size)",
            "the queue's size is wrong, or it can't be emptied",
            e,
        )
    for id, calls in puts.items() if c.ops["queue.drained"] else []:
        any("ok" in e for e in calls) and need(id in by_id, "O1/O11", "a job was never delivered", calls)
    for name in QUEUES:  # Oldest first: among first deliveries of jobs that have no delay.
        firsts = [
            d
            for d in given
            if d["take"]["queue"] == name
            and d["delivery"] == 1
            and puts[d["id"]]
            and not puts[d["id"]][0]["delay"]
        ]
        reached = AtLeast((d["take"]["t1"], d["seq"]) for d in firsts)
        for d in firsts:
            need(
                d["seq"] > reached(d["take"]["t0"]),
                "O11 (order)",
                f"{reached(d['take']['t0'])} went out before it",
                d,
            )


def check_locks(c, need):
    others = group(c.ops["lock.renew"] + c.ops["lock.release"], lambda e: (e["lock"], e["fence"]))
    for name, calls in group(c.ops["lock.acquire"], lambda e: e["lock"]).items():
        holders = sorted((e for e in calls if e.get("ok")), key=lambda e: e["ok"])
        for e in calls:
            e.get("last") and need(e.get("ok"), "O15", "a lock that nobody holds can't be had", e)
        fences = [holders[-1]["ok"] if holders else 0] + [
            e["fence"] for e in c.ops["lock.restored"] if e["lock"] == name
        ]
        for a, b in itertools.pairwise(fences):
            need((b or 0) > (a or 0), "O16 (restored)", "a fence fell in a restore", name, fences)
        taken = NEVER  # When a higher fence had been given out.
        for a, b in reversed(list(itertools.pairwise(holders))):
            taken, own = min(taken, b["t1"]), others[name, a["ok"]]
            need(a["ok"] < b["ok"] and a["t0"] < taken, "O16", "a fence repeats or falls", a, b)
            end = max(x["t0"] for x in [a, *own] if "ok" in x and "lease" in x) + a["lease"] - 0.003
            need(
                taken > min([end] + [x["t0"] for x in own if "lease" not in x and may_apply(x)]),
                "O14/O15",
                "two holders",
                a,
                own,
                b,
            )
            for x in own:
                need(
                    x["t0"] < taken
                    if "ok" in x and "lease" in x
                    else x.get("error") != "conflict" or x["t1"] > end,
                    "O15 (renew)",
                    "a wrong answer to a renewal",
                    a,
                    x,
                    b,
                )
