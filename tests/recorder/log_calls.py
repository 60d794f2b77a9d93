"""The recorder: callers that use the Python SDK and HTTPS, and write each call with its answer as one line of
JSON.
"""

import base64
import glob
import http.client
import json
import os
import queue
import random
import ssl
import subprocess
import sys
import threading
import time
import zlib
from urllib.parse import urlencode

sys.path.insert(0, os.path.abspath("clients/python/src"))
import metalog
import metalog.request
import scenes
import slow_proxy

now = time.monotonic  # One clock for all processes of the machine.
OURS = "x/"  # The prefix of all recorded tags.
CHANGES = [
    "add",
    "add",
    "link",
    "hold",
    "hold",
    "end",
    "release",
    "release",
    "give up",
    "trim",
    "repeat",
    "erase",
]


def digest(data):
    return f"{len(data)}:{zlib.crc32(data):x}"


def row(r):
    if not r.tag.startswith(OURS):
        return [r.seq, None, None, None, r.time]
    return [r.seq, r.tag, r.id, sorted(r.also), r.time, digest(r.data), r.batch_continues]


def http_row(r):
    if not r["tag"].startswith(OURS):
        return [r["seq"], None]
    return [
        r["seq"],
        r["tag"],
        r["id"],
        sorted(r["also"]),
        r["time"],
        digest(base64.b64decode(r["data"])),
        r.get("batch_continues", r.get("batchContinues", False)),
    ]


class Bridge:
    """A Node process that makes calls with the TypeScript SDK."""

    def __init__(self):
        self.node = subprocess.Popen(
            ["node", os.path.dirname(__file__) + "/bridge.mjs"],
            stdin=subprocess.PIPE,
            stdout=subprocess.PIPE,
            text=True,
            bufsize=1,
        )
        self.lock, self.answers = threading.Lock(), {}
        threading.Thread(
            target=lambda: [
                self.answers[answer["who"]].put(answer) for answer in map(json.loads, self.node.stdout)
            ],
            daemon=True,
        ).start()

    def call(self, caller, method, *words):
        answers = self.answers.setdefault(caller.name, queue.Queue())
        options = dict(
            endpoints=[f"tls://{caller.way_to(ip)}:7400" for ip in caller.engines],
            token=caller.c.callers_token,
            caFile=caller.c.ca,
            timeoutMs=1000 * caller.timeout if caller.proxied else 2000,
            silenceLimitMs=200 if caller.proxied else 1000,
        )
        with self.lock:
            self.node.stdin.write(
                json.dumps(
                    dict(who=caller.name, options=options, method=method, words=words),
                    default=lambda data: dict(base64=base64.b64encode(data).decode()),
                )
                + "\n"
            )
        caller.event["typescript"] = True
        if "ok" in (answer := answers.get(timeout=40)):
            return answer["ok"]
        caller.event["missing"] = list(map(http_row, answer.get("missing", [])))
        raise metalog.MetalogError(*(answer[key] for key in ("code", "message", "outcome", "retry", "seq")))


class Caller:
    """Tags, after x/: p/ plain and short-lived, c/ conditional, h/ held for good, r/ held and released, e/
    erased, w/ one caller's own, d/ held and mostly read.
    """

    def __init__(self, c, name, seed, shared, engines=None, timeout=None, proxied=0):
        self.c, self.name, self.shared, self.rng, self.count = (
            c,
            name,
            shared,
            random.Random(f"{seed}{name}"),
            0,
        )
        self.engines = engines or self.rng.sample(
            c.engines, self.rng.choice([1, len(c.engines), len(c.engines)])
        )
        self.proxied, self.timeout = (
            proxied,
            timeout or self.rng.choice([0.3, 0.3, 1, 2] if proxied else [0.3, 1, 3, 6]),
        )
        self.sdk = metalog.Client(
            [f"tls://{self.way_to(ip)}:7400" for ip in self.engines],
            token=c.token if timeout else c.callers_token,
            ca_file=c.ca,
            timeout=self.timeout,
            silence_limit=self.rng.choice([0.2, 1]),
        )
        self.use_http, self.conn = not timeout and self.rng.random() < (0.45 if proxied else 0.25), None
        self.tls = ssl.create_default_context(cafile=c.ca)
        self.tls.check_hostname = False  # The cluster's own authority is still required.
        self.out, self.last, self.sent, self.seen = (
            open(f"{c.dir}/{name}.history", "a", buffering=1),  # noqa: SIM115
            {},
            [],
            0,
        )
        self.own, self.known, self.late, self.partner = [], 0, 0, None
        self.bridge, self.mark = None, {}
        self.as_of, self.since, self.since_at, self.calls, self.forgets = None, None, 0, {}, []

    def way_to(self, ip):
        return slow_proxy.address(self.proxied, self.c.engines.index(ip)) if self.proxied else ip

    def write(self, **event):
        if (
            self.as_of and "t0" in event
        ):  # A restored log must answer as the log did at some moment of the backup.
            event.update(
                t0=self.as_of[0],
                t1=self.as_of[1],
                through=self.as_of[2],
                restored=self.as_of[3:],
                op="restored." * ("." not in event["op"]) + event["op"],
            )
        self.out.write(json.dumps(event) + "\n")

    def record(self, op, action, **args):
        self.event = event = dict(
            args,
            op=op,
            who=self.name,
            http=False,
            proxied=self.proxied,
            engine=self.engines[0] if len(self.engines) == 1 else None,
        )
        writes = op in ("append", "release", "erase", "trim")
        if (
            self.proxied
            and writes
            and self.c.shape["delays"]
            and self.rng.random() < (0.03 if op == "append" and not args["release"] else 0.2)
        ):
            self.late = self.late or self.rng.choice(slow_proxy.DELAYS)
        self.due, self.late = (self.late, 0) if writes else (0, self.late)
        if not self.use_http:
            # The SDK dates a command with a read of the tail, so either of its two requests may be the late
            # one.
            self.order_delay(self.rng.randrange(2) if op != "append" and args.get("upto") is None else 0)
        event["t0"] = now()
        try:
            event["ok"] = action()
        except metalog.MetalogError as e:
            event.update(error=e.code, outcome=e.outcome, seq=e.seq, message=e.message, retry=e.retry)
            if getattr(e, "missing", None):
                event["missing"] = list(map(row, e.missing))
        event["t1"] = now()
        self.write(**event)
        if event.get("error") == "unavailable":
            time.sleep(0.02)
        return event

    def order_delay(self, skip):
        if self.due and self.proxied:
            self.shared.skip[self.proxied], self.shared.delay[self.proxied] = skip, self.due

    def http(self, method, path, body=None, headers=None, **query):
        if headers is None:
            headers = {}
        query = {
            k: "true" if v is True else v
            for k, v in query.items()
            if v is not None and v is not False and v != []
        }
        self.event.update(http=True, engine=None)
        try:
            if not self.conn:
                self.conn_to = self.rng.choice(self.engines)
                self.conn = http.client.HTTPSConnection(
                    self.way_to(self.conn_to), 7401, timeout=self.timeout + 0.5, context=self.tls
                )
                self.conn.connect()
            self.conn.sock.settimeout(self.timeout + 0.5 + query.get("wait", 0))
            self.order_delay(0)
            self.event.update(engine=self.conn_to, port=self.conn.sock.getsockname()[1])
            self.conn.request(
                method,
                f"{path}?{urlencode(dict(query, timeout=self.timeout, **self.mark), doseq=True)}",
                body,
                dict(headers, Authorization="Bearer " + self.c.callers_token),
            )
            self.event["sent"] = now()
            reply = self.conn.getresponse()
            answer = json.loads(reply.read())
            if reply.getheader("Metalog-Mark") and self.rng.random() < 0.1:
                self.mark = dict(mark=reply.getheader("Metalog-Mark")) if self.rng.random() < 0.7 else {}
            if reply.getheader("Metalog-Since"):
                self.since, self.since_at = int(reply.getheader("Metalog-Since")), now()
        except (OSError, http.client.HTTPException) as e:
            self.conn and self.conn.close()
            self.conn, self.event["lost"] = None, True
            raise metalog.MetalogError(
                "unavailable", repr(e), "unknown" if "port" in self.event else "not_applied"
            ) from e
        if reply.status == 307:  # It had no date, and nothing was done.
            self.event["since"] = answer["trimmed_before"]
            return self.http(method, path, body, headers, **query, since=answer["trimmed_before"])
        if reply.status >= 300:
            seq = next((answer[k] for k in ("seq", "last", "tail", "trimmed_before") if k in answer), 0)
            if answer.get("missing"):
                self.event["missing"] = list(map(http_row, answer["missing"]))
            raise metalog.MetalogError(
                answer["error"], answer["message"], answer["outcome"], answer["retry"], seq
            )
        return answer

    def tag(self, families="pppcchhrre"):
        if self.own and len(families) > 1 and self.rng.random() < 0.05:
            return self.rng.choice(self.own)
        if self.c.shape["dense"]:  # A few tags, so that holds, releases, erasures and trims meet.
            family = self.rng.choice("rrrreech" if len(families) > 1 else families)
            return f"{OURS}{family}/{int(self.rng.random() ** 2 * 5)}"
        family, n = self.rng.choice(families), int(self.rng.random() ** 3 * 8)
        if self.c.shape["wide"] and self.rng.random() < 0.7:  # Idle tags, whose postings are on disk.
            return f"{OURS}{family}/{self.rng.randrange(100, 100 + self.c.shape['wide'])}"
        if family in "pre" and self.rng.random() < 0.8:  # These go quiet for a while, and can be forgotten.
            n += int(now() / 2) % 6 * 8
        return f"{OURS}{family}/{n}"

    def entry(self, also=(), size=8):
        self.count += 1
        return metalog.Entry(self.rng.randbytes(size), f"{self.name}-{self.count}", sorted(also))

    def append(self, tag, entries, if_last=None, hold=False, release=False):
        """A repeat is a new call, or the same call again: the SDK's same request, or over HTTP the same
        dates.
        """
        key, over_http = (
            (tag, entries[0].id, entries[0].data, if_last, hold, release),
            self.use_http and len(entries) == 1,
        )
        if not (again := key in self.calls and self.rng.random() < 0.6 and not self.bridge):
            self.count += 1
            call = dict(call=f"{self.name}:{self.count}")
            if over_http:
                call["date"] = self.tail() if release and if_last is None else None
                now() - self.since_at > self.rng.choice([0.3, 3, 30]) and self.tail()
                call["since"] = self.since if self.rng.random() < 0.8 else None
                call["call"] = call["since"] and call["call"]
            else:
                call["request"] = metalog.request.append_batch(
                    tag, entries, if_last=if_last, hold=hold, release=release
                )
            self.calls[key] = call
            len(self.calls) > 150 and self.calls.pop(next(iter(self.calls)))
        call = self.calls.get(key) or call

        def action():
            if over_http:
                e = entries[0]
                a = self.http(
                    "POST",
                    "/v1/records",
                    e.data,
                    {"Idempotency-Key": e.id},
                    tag=tag,
                    also=list(e.also),
                    if_last=if_last,
                    hold=hold is True,
                    hold_if_new=hold == "if_new",
                    release=release,
                    since=call["since"],
                    upto=call["date"],
                )
                return [a["seq"], a["duplicate"]]
            if self.bridge:
                a = self.bridge.call(
                    self,
                    "appendBatch",
                    tag,
                    [e._asdict() for e in entries],
                    dict(ifLast=if_last, hold="ifNew" if hold == "if_new" else hold, release=release),
                )
                return [a["seq"], a["duplicate"]]
            try:
                return list(self.sdk.call(call["request"]))
            finally:
                self.event["since"] = call["request"].since

        event = self.record(
            "append",
            action,
            tag=tag,
            entries=[[e.id, sorted(e.also), digest(e.data)] for e in entries],
            if_last=if_last,
            hold=hold,
            release=release,
            known=self.known,
            call=call["call"],
            since=call.get("since"),
            date=call.get("date"),
            again=again,
        )
        if "ok" in event:
            self.last[tag] = event["ok"][0] + len(entries) - 1
            self.saw(self.last[tag], event)
        elif event["error"] == "conflict":
            self.last[tag] = event["seq"]
        return event

    def saw(self, seq, event):
        """`known` is the highest number that this caller's SDK has seen."""
        self.seen, self.known = max(self.seen, seq), max(self.known, 0 if event["http"] else seq)

    def append_surely(self, *call):
        self.sent = [*self.sent[-100:], call]
        for _ in range(4):
            if self.append(*call).get("outcome") != "unknown" or self.rng.random() < 0.3:
                break

    def read(
        self,
        tag=None,
        after=0,
        upto=None,
        limit=50,
        backward=False,
        wait=None,
        prefix=None,
        share=None,
        batches=False,
        goes_on=False,
    ):
        def action():
            if self.use_http:
                p = self.http(
                    "GET",
                    "/v1/records",
                    tag=tag,
                    after=after,
                    upto=upto,
                    limit=limit,
                    backward=backward,
                    wait=wait,
                    prefix=prefix,
                    share=share and "{}/{}".format(*share),
                    batches=batches,
                )
                return dict(p, records=list(map(http_row, p["records"])))
            if self.bridge:
                p = self.bridge.call(
                    self,
                    "read",
                    tag,
                    dict(
                        after=after,
                        upto=upto,
                        limit=limit,
                        backward=backward,
                        waitMs=wait and 1000 * wait,
                        prefix=prefix,
                        share=share,
                        batches=batches,
                    ),
                )
                return dict(p, records=list(map(http_row, p["records"])))
            more = {
                k: v
                for k, v in dict(prefix=prefix, share=share, batches=batches, wait=wait, upto=upto).items()
                if v or (v == 0 and k == "upto")
            }
            p = self.sdk.read(tag, after=after, limit=limit, backward=backward, **more)
            return dict(records=list(map(row, p.records)), upto=p.upto, next=p.next, more=p.more)

        event = self.record(
            "read",
            action,
            tag=tag,
            after=after,
            upto=upto,
            limit=limit,
            backward=backward,
            wait=wait,
            prefix=prefix,
            share=share,
            batches=batches,
            goes_on=goes_on,
        )
        if "ok" in event:
            self.saw(event["ok"]["upto"], event)
        return event

    def pages(self, most, between=None, **query):
        """`goes_on` marks the later pages of one snapshot."""
        for _ in range(most):
            e = self.read(**query)
            if (
                e.get("error") == "trimmed"
                and not query.get("backward")
                and e["seq"] - 1 > query.get("after", 0)
            ):
                query.update(after=e["seq"] - 1, upto=None, goes_on=False)
            elif "ok" not in e or not e["ok"]["more"]:
                return "ok" in e
            elif query.get("backward"):
                query.update(upto=e["ok"]["next"], goes_on=True)
            else:
                query.update(after=e["ok"]["next"], upto=e["ok"]["upto"], goes_on=True)
            between and between()

    def tail(self):
        event = self.record(
            "tail", lambda: self.http("GET", "/v1/tail")["seq"] if self.use_http else self.sdk.tail()
        )
        self.saw(event.get("ok", 0), event)
        return event.get("ok")

    def date(self):
        """A command's `upto`: none, the tail as the manual advises, or an older number."""
        x = self.rng.uniform(0.48 * self.use_http, 1)
        return (
            None
            if x < 0.5
            else self.tail()
            if x < 0.85
            else max(1, self.seen - self.rng.choice([0, 10, 1000]))
            if self.seen
            else None
        )

    def release(self, tag, before=None):
        upto = self.date()
        self.record(
            "release",
            lambda: (
                self.http("POST", "/v1/release", tag=tag, before=before, upto=upto)
                if self.use_http
                else self.bridge.call(self, "release", tag, dict(before=before, upto=upto))
                if self.bridge
                else self.sdk.call(metalog.request.release(tag, before=before, upto=upto))
            ),
            tag=tag,
            before=before,
            upto=upto,
        )

    def erase(self, tag):
        upto = self.date()
        self.record(
            "erase",
            lambda: (
                self.http("POST", "/v1/erase", tag=tag, upto=upto)["upto"]
                if self.use_http
                else self.bridge.call(self, "erase", tag, dict(upto=upto))
                if self.bridge
                else (self.sdk.call(metalog.request.erase(tag, upto)) and None) or None
            ),
            tag=tag,
            upto=upto,
        )

    def trim(self, lag, forget=False):
        """Only what the auditor has seen is trimmed, so the checker knows the log."""
        forget = forget and self.c.shape["forgets"]
        if (before := self.shared.audited.value + 1 - lag) > 1 and self.c.shape["trims"]:
            if (
                forget and self.forgets and self.rng.random() < 0.4
            ):  # Asks whether an earlier one is complete.
                before = self.rng.choice(self.forgets)
            elif forget:
                self.forgets = [*self.forgets[-5:], before]
            upto = self.date() if self.use_http else None
            self.record(
                "trim",
                lambda: (
                    self.http("POST", "/v1/trim", before=before, forget=forget, upto=upto).get("forgotten")
                    if self.use_http
                    else self.sdk.call(metalog.request.forget(before))
                    if forget
                    else self.sdk.trim(before)
                ),
                before=before,
                forget=forget,
                upto=upto,
            )

    def trim_past(self, tag, forget=False):
        end = now() + 0.3
        while self.shared.audited.value < self.last.get(tag, 0) and now() < end:
            time.sleep(0.005)
        self.trim(0, forget)

    def held(self, prefix):
        self.record(
            "held",
            lambda: [[h.tag, h.first, h.records, h.time] for h in self.sdk.held(prefix)],
            prefix=prefix,
        )

    def story(self):
        """A few steps on a tag that others leave alone. With nothing concurrent, the checker knows its state
        exactly.
        """
        rng = self.rng
        if len(self.own) < 3 or rng.random() < 0.4:
            self.count += 1
            self.own = [*self.own[-11:], f"{OURS}w/{self.name}-{self.count}"]
            self.append_surely(
                self.own[-1],
                [self.entry()],
                rng.choice([None, 0]),
                rng.choice([True, True, "if_new", False]),
                False,
            )
        tag = rng.choice(self.own[-3:] + self.own)
        for _ in range(rng.choice([2, 4, 8])):
            if rng.random() < self.c.shape["races"]:
                self.race(tag)
            else:
                self.act(tag, rng.choice([*CHANGES, "read", "page", "list"]))
            if rng.random() < 0.5:
                self.pages(3, tag=tag)

    def race(self, tag):
        """One call, held up if it goes through the proxy, while a partner changes the tag and trims."""
        rng = self.rng
        self.partner = partner = self.partner or Caller(self.c, self.name + "p", rng.random(), self.shared)
        partner.last, partner.sent, partner.seen = self.last, self.sent, self.seen
        rng.random() < 0.5 and self.trim_past(tag, rng.random() < 0.3)
        steps, pause = (
            [rng.choice(CHANGES + ["trim"] * 4) for _ in range(rng.choice([1, 2, 4]))],
            rng.choice([0.01, 0.15]) if self.proxied else 0,
        )
        thread = threading.Thread(
            target=lambda: (
                [time.sleep(pause)] + [(partner.act(tag, what), partner.read(tag)) for what in steps]
            )
        )
        self.late = rng.choice([0.05, 0.25, 0.25, 0.6]) * bool(self.proxied)
        thread.start()
        self.act(tag, rng.choice(CHANGES + ["repeat"] * 4))
        thread.join()
        self.late = 0

    def act(self, tag, what):
        rng, mine = self.rng, self.last.get(tag, 0)
        if what in ("add", "hold", "end"):
            self.append_surely(
                tag,
                [self.entry() for _ in range(rng.choice([1, 1, 1, 3]))],
                rng.choice([None, None, None, mine, mine, 0]),
                what == "hold" and rng.choice([True, True, True, "if_new"]),
                what == "end",
            )
        elif what == "link":
            self.append_surely(self.tag("p"), [self.entry([tag])], None, False, False)
        elif what in ("release", "give up"):
            self.release(tag, (what == "give up" and max(1, mine + rng.choice([-1, 0, 1]))) or None)
        elif what == "trim" and rng.random() < self.c.shape["trims"]:
            self.trim_past(tag, rng.random() < 0.3)
        elif what == "repeat" and (calls := [call for call in self.sent if call[0] == tag]):
            _, entries, condition, hold, release = rng.choice(
                calls[-1:] * 2 + calls
            )  # A duplicate changes no hold, whatever it asks for.
            self.append(
                tag,
                entries,
                condition,
                *rng.choice([(hold, release), (hold, release), (True, False), (False, True)]),
            )
        elif what == "page":
            self.pages(
                4,
                lambda: rng.random() < self.c.shape["trims"] / 3 and self.trim_past(tag, True),
                tag=tag,
                limit=1,
                backward=rng.random() < 0.3,
            )
        elif what == "erase" and rng.random() < 0.3:
            self.erase(tag)
        elif what == "list":
            self.held(tag)

    def burst(self):
        """Many calls for two tags at once on one connection, so that tags get hot, fetches merge and writers
        race.
        """
        rng, tags, calls = self.rng, [self.tag("hhcr"), self.tag()], []
        for _ in range(rng.choice([5, 20, 60])):
            tag, other = rng.sample(tags, 2)
            if rng.random() < 0.55:
                calls.append(
                    (dict(op="latest", tag=tag), metalog.request.latest(tag), lambda r: r and row(r))
                )
                continue
            self.count += 1
            id, also = f"{self.name}-{self.count}", [other] if other != tag and rng.random() < 0.3 else []
            condition = self.last.get(tag, 0) if rng.random() < 0.3 else None
            for _ in range(rng.choice([1, 1, 1, 2])):
                calls.append(
                    (
                        dict(
                            op="append",
                            tag=tag,
                            entries=[[id, also, digest(id.encode())]],
                            if_last=condition,
                            hold=False,
                            release=False,
                            known=self.known,
                        ),
                        metalog.request.append(tag, id.encode(), id=id, also=also, if_last=condition),
                        list,
                    )
                )
        t0, results, t1 = now(), self.sdk.gather(request for _, request, _ in calls), now()
        for (event, _, shape), result in zip(calls, results, strict=False):
            if isinstance(result, metalog.MetalogError):
                event.update(
                    error=result.code,
                    outcome=result.outcome,
                    seq=result.seq,
                    message=result.message,
                    missing=list(map(row, getattr(result, "missing", ()))),
                )
            elif event.setdefault("ok", shape(result)):
                self.last[event["tag"]] = max(self.last.get(event["tag"], 0), event["ok"][0])
            self.write(
                **event,
                who=self.name,
                http=False,
                proxied=self.proxied,
                engine=self.engines[0] if len(self.engines) == 1 else None,
                t0=t0,
                t1=t1,
            )

    def read_many(self, tags):
        """Reads of several tags at once, each from its start or from some number."""
        queries = [
            dict(
                tag=tag,
                after=self.rng.choice([0, 0, self.rng.randint(0, self.last.get(tag, 0))]),
                limit=self.rng.choice([1, 3, 100]),
                backward=self.rng.random() < 0.3,
            )
            for tag in tags
        ]
        t0, pages, t1 = now(), self.sdk.gather(metalog.request.read(**query) for query in queries), now()
        for event, p in zip(queries, pages, strict=True):
            if isinstance(p, metalog.MetalogError):
                event.update(error=p.code, outcome=p.outcome, seq=p.seq, message=p.message)
            else:
                event["ok"] = dict(records=list(map(row, p.records)), upto=p.upto, next=p.next, more=p.more)
            event |= dict.fromkeys(("upto", "wait", "prefix", "share", "batches", "goes_on", "http"))
            engine = self.engines[0] if len(self.engines) == 1 else None
            self.write(**event, op="read", who=self.name, proxied=0, engine=engine, t0=t0, t1=t1)

    def step(self):
        rng, x, shape = self.rng, self.rng.random(), self.c.shape
        if shape.get("scene"):
            return getattr(scenes, shape["scene"])(self)
        if rng.random() < shape["stories"]:
            return self.story()
        if rng.random() < shape["bursts"]:
            return self.burst()
        if shape["dense"] and rng.random() < 0.12:
            x = rng.uniform(0.975, 1)
        near = max(
            0,
            self.seen
            - int(rng.random() ** 3 * (100 if shape["dense"] else 4000) * (30 if shape["bench"] else 1)),
        )
        if x < 0.48:
            tag, entries = self.tag(), []
            large = shape["large"] and rng.random() < 0.03
            count = rng.choice([1, 1, 1, 300] if large else [1] * 8 + [2, 7] + [40, 40] * bool(shape["wide"]))
            for _ in range(count):
                also = {self.tag() for _ in range(rng.choice([0, 0, 0, 1, 1, 3]))} - {tag}
                size = rng.choice([0] * 2 + [8] * 20 + [256] * 20 + [5000, 5000, 40000])
                if large:
                    size = rng.choice([100_000, 300_000, 1_048_000]) if count == 1 else 100
                    also = sorted({self.tag() for _ in range(40)} - {tag})[:31] if size == 100_000 else also
                entries.append(self.entry(also, size))
            if rng.random() < 0.07:
                id = f"race-{int(now() * 20)}"
                entries = [metalog.Entry(id.encode() + rng.choice([b"", b"", b"x"]), id, [])]
            condition = self.last.get(tag, 0) if tag[2] == "c" or rng.random() < 0.15 else None
            y = rng.random() * (1 if tag[2] == "r" else 4) if tag[2] in "re" else 1
            self.append_surely(tag, entries, condition, y < 0.17 or (y < 0.2 and "if_new"), 0.2 <= y < 0.26)
        elif x < 0.54 and self.sent:
            self.append(*rng.choice(self.sent))
        elif x < 0.70:
            self.pages(
                3,
                rng.choice([None] * 9 + [lambda: time.sleep(0.1)]),
                tag=self.tag(),
                after=rng.choice([0, near, near]),
                limit=rng.choice([1, 5, 60]),
                backward=rng.random() < 0.35,
                upto=self.seen if rng.random() < 0.15 else None,
            )
        elif x < 0.715:  # Several tags as of one moment.
            for _ in range(3) if (upto := self.tail()) else []:
                self.read(self.tag(), upto=upto, limit=3, backward=True)
        elif x < 0.72:
            self.read(
                rng.choice([None, self.tag()]),
                **{rng.choice(["after", "upto"]): self.seen + rng.choice([1, 30, 10**6])},
            )
        elif x < 0.79:
            self.pages(
                2,
                after=near,
                limit=rng.choice([3, 40]),
                prefix=rng.choice([None, "x/h/", "x/p/1", "x/e/"]),
                batches=rng.random() < 0.5,
                backward=rng.random() < 0.25,
                share=rng.choice([None, None, (rng.randrange(3), 3)]),
            )
        elif x < 0.80:
            self.read(self.tag(), after=self.seen, wait=rng.choice([0.1] * 7 + [2.5]))
        elif x < 0.88:
            tag = self.tag()
            self.record("latest", lambda: (r := self.sdk.latest(tag)) and row(r), tag=tag)
        elif x < 0.92 and self.sent:
            tag, entries, *_ = rng.choice(self.sent)
            self.record(
                "by_id",
                lambda: (r := self.sdk.by_id(tag, entries[-1].id)) and row(r),
                tag=tag,
                id=entries[-1].id,
            )
        elif x < 0.95 and near:
            self.record("by_seq", lambda: (r := self.sdk.by_seq(near)) and row(r), at=near)
        elif x < 0.973:
            self.tail()
        elif x < 0.975:
            self.held(rng.choice(["x/r/", "x/h/"]))
        elif x < 0.988:
            self.release(self.tag(rng.choice("rrrre")), rng.choice([None, near or None]))
        elif x < 0.993:
            self.erase(self.tag("e"))
        elif rng.random() < shape["trims"]:
            self.trim(rng.choice([0, 1, 10, 100, 1000]) * (100 if shape["bench"] else 1), rng.random() < 0.3)

    def work(self):
        while not self.shared.stop.value:
            for _ in range(self.rng.choice([1, 10, 100])):
                self.shared.stop.value or self.step()
            time.sleep(self.rng.choice([0, 0, 0.01, 0.2]))

    def follow(self, tag):
        """With no tag it is the auditor, whose records are the checker's log. If a retention overtakes it, it
        notes the gap.
        """
        after, prefix = 0, OURS[0] if self.c.shape["bench"] and not tag else ""
        while True:
            try:
                for r in self.sdk.follow(tag, after=after, prefix=prefix):
                    self.write(op="followed", who=self.name, tag=tag, t1=now(), wall=time.time(), ok=row(r))
                    if r.tag.startswith("xw/") and tag is None:
                        self.write(
                            op="flow.record",
                            seq=r.seq,
                            flow=r.tag,
                            id=r.id,
                            data=r.data.decode(errors="replace"),
                            time=r.time,
                            t1=now(),
                        )
                    after = r.seq
                    if tag is None:
                        self.shared.audited.value = after
            except metalog.MetalogError as e:
                if e.code == "trimmed":
                    self.write(op="gap", tag=tag, after=after, before=e.seq, t1=now())
                    after = e.seq - 1
                elif not e.retry:
                    raise

    def try_everything(self):
        """The first of these calls that fails, though each has a long timeout. A full disk is no failure."""
        r, tags = metalog.request, [f"try/{self.rng.random()}" for _ in range(40)]
        for requests in (
            lambda: [r.append(tag, b"", also=[tag + "+"], hold=True) for tag in tags],
            lambda: [r.latest(tag + "+") for tag in tags] + [r.held("try/"), r.read(limit=50, backward=True)],
            lambda: [
                r.erase(tags[0]),
                r.trim(1),
                r.api("POST", "/v1/locks/acquire", dict(name=tags[1] + "L", lease=1), id="try"),
            ],
            lambda: [r.release(tag) for tag in tags],
        ):
            for result in self.sdk.gather(requests()):
                if isinstance(result, metalog.MetalogError) and result.code != "trimmed":
                    return None if result.code == "disk_full" else str(result)

    def probe(self):
        """Notes the tail and the trim point again and again, which dates each record and each trim of a
        retention.
        """

        def action():
            tail = self.sdk.tail()
            try:
                self.sdk.read(limit=1)
            except metalog.MetalogError as e:
                if e.code != "trimmed":
                    raise
                return [tail, e.seq]
            return [tail, 1]

        while True:
            self.record("probe", action)
            time.sleep(0.02)


def search(c, folders, secrets):
    """Which of these secrets are in which files."""
    found = subprocess.run(
        ["grep", "-raoE", "SECRET-[0-9a-f]{16}", *folders],
        capture_output=True,
        text=True,
        env={"LC_ALL": "C"},
    ).stdout
    return sorted(
        {
            (os.path.relpath(path, c.dir), secret)
            for path, secret in (line.rsplit(":", 1) for line in found.splitlines())
            if secret in secrets
        }
    )[:20]


def run_eraser(c, seed, shared):
    """Gives tags data that can be searched for, erases them, waits for the purge, and searches the members'
    files.
    """
    me, tags = Caller(c, "wz", seed, shared, c.engines, 2), {}
    rng = me.rng
    while not shared.stop.value:
        for _ in range(rng.choice([3, 20, 60])):
            if len(tags) < 8:
                tags[f"{OURS}z/{me.count}"] = []
            tag, secret = rng.choice(list(tags)), "SECRET-" + rng.randbytes(8).hex()
            entry = me.entry({me.tag() for _ in range(rng.choice([0, 0, 1, 3]))})._replace(
                data=(secret + " " * 100).encode() * rng.choice([1, 1, 50])
            )
            if "ok" in me.append(tag, [entry], None, rng.random() < 0.1):
                tags[tag].append(secret)
            rng.random() < 0.03 and me.release(tag)
            if rng.random() < 0.2:  # So that storage's caches on disk get the secrets too.
                me.pages(1, tag=rng.choice([*tags, *entry.also]), limit=1000)
            time.sleep(rng.choice([0, 0.02]))
            if shared.stop.value:
                return
        tag = rng.choice([tag, rng.choice(list(tags))])
        if not (upto := me.tail()):
            continue
        secrets, purged = tags.pop(tag), []
        while not shared.stop.value and purged[-1:] != [True]:
            if (
                "ok"
                in me.record(
                    "erase",
                    lambda tag=tag, upto=upto, purged=purged: purged.append(
                        me.sdk.call(metalog.request.erase(tag, upto))
                    ),
                    tag=tag,
                    upto=upto,
                )
                and len(purged) == 1
            ):
                me.write(op="secrets", tag=tag, secrets=secrets, t1=now())
            time.sleep(0.05 * (purged[-1:] != [True]))
        if purged[-1:] == [True]:
            me.write(
                op="search",
                where="members",
                final=False,
                tag=tag,
                purged=now(),
                found=search(c, glob.glob(c.dir + "/s*[0-9]/data"), set(secrets)),
                t1=now(),
            )


def run_resumer(c, seed, shared):
    """Reads idle held tags and adds to them, as functions resume workflows. Tag pages answer such reads."""

    def work(me):
        rng = me.rng
        while not shared.stop.value:
            tag, x = f"{OURS}d/{rng.randrange(c.shape['resumed'])}", rng.random()
            if x < 0.4:
                also = [f"{OURS}d/{rng.randrange(c.shape['resumed'])}"] * (rng.random() < 0.1)
                entry = me.entry(set(also) - {tag}, rng.choice([8, 256, 256, 3000]))
                me.append_surely(tag, [entry], rng.choice([None, me.last.get(tag, 0)]), True, False)
            elif x < 0.405:
                rng.choice([me.erase, me.release, lambda tag: me.release(tag, me.last.get(tag) or None)])(tag)
            elif x < 0.5:
                me.record("latest", lambda tag=tag: (r := me.sdk.latest(tag)) and row(r), tag=tag)
            else:
                me.read_many([tag, *rng.sample(list(me.last), min(len(me.last), 60))])

    failed = threading.Event()
    threading.excepthook = lambda problem: (threading.__excepthook__(problem), failed.set())
    threads = [threading.Thread(target=work, args=(Caller(c, f"wd{n}", seed, shared),)) for n in range(6)]
    [t.start() for t in threads]
    [t.join() for t in threads]
    sys.exit(failed.is_set())


def run_callers(c, number, seed, shared, count):
    """Every second caller goes through the proxy."""
    callers = [
        Caller(
            c,
            f"w{number}.{n}",
            seed,
            shared,
            proxied=(number * count + n + 1) * bool(n % 2 and c.shape["delays"]),
        )
        for n in range(count)
    ]
    failed, bridge = threading.Event(), c.shape["typescript"] and number == 0 and Bridge()
    for caller in callers:
        caller.bridge = not caller.use_http and bridge
    threading.excepthook = lambda problem: (threading.__excepthook__(problem), failed.set())
    threads = [threading.Thread(target=caller.work) for caller in callers]
    [t.start() for t in threads]
    [t.join() for t in threads]
    sys.exit(failed.is_set())


def run_probes(c, seed, shared):
    for n, ip in enumerate(c.engines):
        threading.Thread(target=Caller(c, f"probe{n}", seed, shared, [ip], 0.5).probe, daemon=True).start()
    Caller(c, "follower", seed, shared, c.engines[::-1], 10).follow("x/h/0")


def run_auditor(c, seed, shared):
    Caller(c, "auditor", seed, shared, c.engines, 10).follow(None)
