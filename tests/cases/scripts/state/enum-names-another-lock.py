"""docs/state.md: a lock, a queue and a position are stored under the tag of their name. A program keeps its
names in a `class Name(str, Enum)`, whose members are strings that equal their values, and another spells them
out. Right: both mean the same thing, as they do for tags, events and keys, or the member is refused.
--control: the class is a StrEnum.
"""

import enum
import time

import metalog
from kit.case import CONTROL, finish, given, until
from kit.workflows import World
from metalog import workflow

PYTHON = """
async def ship(context, _):
    async def book(key):
        await bank("begin", key, context.id)
        await asyncio.sleep(60)
    await context.step("book", book, limit="dhl")
async def idle(context, _):
    await context.wait_for("never")
"""
VALUES = {
    "PRESS": "locks/press",
    "MAIL": "mail",
    "DHL": "dhl",
    "EU": "eu",
    "TAG": "parcels",
    "LEEDS": "leeds",
}
Name = enum.StrEnum("Name", VALUES) if CONTROL else enum.Enum("Name", VALUES, type=str)


def tag():
    w.client.append(Name.TAG, b"x")
    return w.client.latest("parcels") is not None, "a record went to `parcels`"


def key():
    stock = metalog.State(w.client, "stock/", lambda count, op: (count + op, None), initial=0)
    stock.apply(Name.LEEDS, 5)
    return stock.get("leeds") == 5, f"the key has {stock.get('leeds')}"


def lock():
    given(metalog.Lock(w.client, "locks/press", lease=60).acquire(wait=5), "the lock wasn't free")
    fence = metalog.Lock(w.client, Name.PRESS).acquire(wait=1)
    return fence is None, f"a second holder got the fence {fence}"


def queue():
    metalog.Queue(w.client, Name.MAIL).put("hello")
    jobs = metalog.Queue(w.client, "mail").take(wait=1)
    return len(jobs) == 1, f"the consumer got {len(jobs)} jobs"


def label():
    w.start("aio/idle/1", labels={"region": Name.EU})
    w.await_waiting("aio/idle/1")
    given(until(lambda: list(workflow.list(w.client, "aio/", labels={"region": "eu"}))), "it isn't listed")
    cancelled = workflow.cancel_all(w.client, "aio/", labels={"region": Name.EU})
    return len(cancelled) == 1, f"cancel_all with the label of its start reached {cancelled}"


def limit():
    workflow.set_limit(w.client, "aio/", Name.DHL, concurrency=1)
    time.sleep(2)
    for number in range(5):
        w.start(f"aio/ship/{number}")
    time.sleep(4)
    return len(w.bank.calls) == 1, f"{len(w.bank.calls)} calls at once under a limit of 1"


def judged(scene):
    try:
        return scene.__name__, *scene()
    except (TypeError, metalog.MetalogError) as error:
        return scene.__name__, isinstance(error, TypeError) or error.code == "invalid", f"refused: {error}"


with World() as w:
    w.serve("aio", PYTHON)
    finish(list(map(judged, [tag, key, lock, queue, label, limit])))
