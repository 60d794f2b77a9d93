"""A story for each route that changes something, for test_late_routes.py.

Each is a generator. It prepares, and yields the call's parameters and body. Once that call has ended, it
does the contrary, and yields a function that reads what a late attempt must not change.
"""

import contextlib
import json

from metalog import Lock, Queue, State, request, workflow

FOR_EVER = 3000
URL = "http://127.0.0.1:9/"
STORIES = {}


def story(*routes, may_fail=False):
    """With `may_fail`, it is also told with a call that fails before it has had any effect."""

    def add(function):
        STORIES.update(dict.fromkeys(routes, (function, may_fail)))
        return function

    return add


def api(log, method, path, body="", **parameters):
    return log.call(request.api(method, f"/v1/{path}", parameters, body))


def end(log, name):
    api(log, "POST", "workflows/cancel", id=name, force=True, upto=log.tail())


def counter(log):
    return State(log, "", lambda total, more: (total + more, None), initial=0)


def listed(log, kind, name):
    def read():
        rows = api(log, "GET", kind, prefix=name if kind == "schedules" else None)[kind]
        return [row for row in rows if name in row.values()]

    return read


def last_record(log, name):
    """The hold keeps it through a trim."""
    log.append(name, "", hold=True)
    return lambda: log.latest(name).seq


@story("POST records")
def appending(log, name):
    yield {"tag": name}, "charge"
    yield last_record(log, name)


@story("POST trim", may_fail=True)
def trimming(log, name):
    yield {"before": 1, "upto": log.tail()}, ""
    yield last_record(log, name)


@story("POST release", "POST erase", may_fail=True)
def deleting(log, name):
    yield {"tag": name, "upto": log.append(name, "", hold=True).seq}, ""
    log.append(name, "new", hold=True)
    yield lambda: (log.latest(name).data, len(list(log.held(name))))


@story("POST state/clear", may_fail=True)
def clearing(log, name):
    counter(log).apply(name, 5)
    yield {"key": name}, ""
    counter(log).apply(name, 100)
    yield lambda: counter(log).get(name)


@story("POST state/apply")
def applying(log, name):
    yield {"key": name}, "1"
    counter(log).apply(name, 100)
    yield lambda: counter(log).get(name)


@story("POST state/transact")
def transacting(log, name):
    yield from clearing(log, name)


@story("POST state/commit", may_fail=True)
def committing(log, name):
    commit = {"states": [1], "operations": [{"id": "a", "op": 1, "answer": None}]}
    yield {"key": name, "turn": api(log, "POST", "state/transact", key=name)["turn"]}, json.dumps(commit)
    counter(log).apply(name, 100)
    yield lambda: counter(log).get(name)


@story("POST queues/put")
def putting(log, name):
    yield {"name": name}, "1"
    Queue(log, name).take()[0].ack()
    yield lambda: Queue(log, name).size().depth


@story("POST queues/put-many")
def putting_many(log, name):
    yield {"name": name}, '{"jobs": [{"body": 1}, {"body": 2, "id": "2"}]}'
    Queue(log, name).ack_many(Queue(log, name).take(2))
    yield lambda: Queue(log, name).size().depth


@story("POST queues/ack-many")
def acknowledging_many(log, name):
    queue = Queue(log, name, lease=FOR_EVER)
    queue.put(1)
    yield {"name": name}, f'{{"receipts": ["{queue.take()[0].receipt}"]}}'
    queue.put(2)
    queue.take()
    yield lambda: queue.size().leased


@story("POST queues/take")
def taking(log, name):
    Queue(log, name).put(1)
    yield {"name": name, "lease": FOR_EVER}, ""
    Queue(log, name).put(2)
    yield lambda: Queue(log, name).size().leased


@story("POST queues/settle", may_fail=True)
def extending(log, name):
    queue = Queue(log, name, lease=FOR_EVER)
    queue.put(1)
    (job,) = queue.take()
    yield {"name": name, "receipt": job.receipt, "action": "extend", "lease": 0.001}, ""
    job.extend()
    yield lambda: len(queue.take(wait=0.01))


@story("POST locks/acquire")
def acquiring(log, name):
    yield {"name": name, "lease": FOR_EVER}, ""
    Lock(log, name).release(api(log, "GET", "locks", name=name)["fence"])
    yield lambda: api(log, "GET", "locks", name=name)["fence"]


@story("POST locks/renew", may_fail=True)
def renewing(log, name):
    lock = Lock(log, name, lease=FOR_EVER)
    yield {"name": name, "fence": (fence := lock.acquire()), "lease": 0.001}, ""
    lock.renew(fence)
    yield lambda: lock.acquire(wait=0.01)


@story("POST locks/release", may_fail=True)
def unlocking(log, name):
    lock = Lock(log, name, lease=FOR_EVER)
    yield {"name": name, "fence": (fence := lock.acquire())}, ""
    lock.release(fence)
    lock.acquire()
    yield lambda: api(log, "GET", "locks", name=name)["fence"]


@story("PUT positions", may_fail=True)
def saving(log, name):
    yield {"name": name, "seq": log.append("filler", "").seq}, ""
    api(log, "PUT", "positions", name=name, seq=log.append("filler", "").seq)
    yield lambda: log.position(name).seq


def replacing(kind, target, first, later, route):
    def tell(log, name):
        own = {"prefix": name, **target}
        api(log, "PUT", kind, **own, **first)
        yield own | (first if route.startswith("PUT") else {}), ""
        api(log, "DELETE", kind, **own)
        api(log, "PUT", kind, **own, **later)
        if route.endswith("resume"):
            api(log, "POST", "schedules/pause", **own)
        yield listed(log, kind, name)

    story(route, may_fail=True)(tell)


for method in "PUT", "DELETE":
    replacing("functions", {}, {"url": URL}, {"url": URL + "new"}, f"{method} functions")
    replacing("limits", {"name": "dhl"}, {"concurrency": 1}, {"concurrency": 2}, f"{method} limits")
for route in "PUT schedules", "DELETE schedules", "POST schedules/pause", "POST schedules/resume":
    replacing("schedules", {}, {"cron": "0 0 29 2 *"}, {"cron": "1 0 29 2 *"}, route)


@story("POST functions/resume")
def resuming(log, name):
    yield {}, ""
    api(log, "PUT", "functions", prefix=name, url=URL)
    yield listed(log, "functions", name)


def changing_a_quota(route, limit):
    def tell(log, name):
        tenant = name.rstrip("/")
        api(log, "PUT", "quotas", tenant=tenant, rate=1)
        yield {"tenant": tenant, **limit}, ""
        api(log, "PUT", "quotas", tenant=tenant, rate=3)
        yield listed(log, "quotas", tenant)

    story(route, may_fail=True)(tell)


changing_a_quota("PUT quotas", {"rate": 2})
changing_a_quota("DELETE quotas", {})


@story("POST workflows/start")
def starting(log, name):
    yield {"id": name}, "1"
    end(log, name)
    yield lambda: len(list(log.held(name)))


@story("POST workflows/signal")
def signalling(log, name):
    workflow.start(log, name, None)
    yield {"id": name, "event": "paid"}, "1"
    yield last_record(log, name)


@story("POST workflows/retry")
def retrying(log, name):
    workflow.start(log, name, None)
    yield {"id": name}, ""
    end(log, name)
    yield lambda: len(list(log.held(name)))


@story("POST workflows/cancel", "POST workflows/close-signals", may_fail=True)
def cancelling(log, name):
    workflow.start(log, name, None)
    yield {"id": name, "upto": log.tail()}, ""
    end(log, name)
    yield lambda: len(list(log.held(name)))


@story("POST workflows/cancel-all", "POST workflows/retry-all", may_fail=True)
def acting_on_all(log, name):
    yield {"prefix": name, "upto": log.tail()}, ""
    workflow.start(log, name, None)
    yield last_record(log, name)


@story("POST workflows/move-all", may_fail=True)
def moving(log, name):
    for version in "abc":
        workflow.register(log, name, URL, version=version)
    workflow.start(log, name, None)
    yield {"prefix": name, "to": "a", "upto": log.tail()}, ""
    workflow.move(log, name, "b")
    yield lambda: workflow.show(log, name).version


@story("POST workflows/restart")
def restarting(log, name):
    def refuse(_):
        raise workflow.TerminalError("no")

    with contextlib.suppress(workflow.TerminalError):
        workflow.run(log, name + "old", lambda context, _: context.step("charge", refuse), None)
    yield {"id": name + "old", "new_id": name + "new"}, ""
    end(log, name + "new")
    yield lambda: len(list(log.held(name)))
