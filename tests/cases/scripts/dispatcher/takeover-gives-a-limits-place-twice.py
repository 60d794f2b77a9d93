"""docs/managing-workflows.md: "The limited calls of an engine that is stopped, or whose work another takes
over, go on counting." There are three engines, and each of 20 customers has a limit of 2. All 40 places are
in use, by calls that are well within their timeout, and more workflows wait. One engine is killed, and stays
down. The carrier must get no further call. --signal STOP or TERM is another fault. --control: no fault.
"""

import os
import signal
import threading
import time
from collections import Counter

from kit.case import CONTROL, Stopwatch, in_time, option, until, verdict
from kit.workflows import World, _serve
from metalog import workflow

KEYS, LIMIT, FAULT = option("--keys", 20), option("--limit", 2), option("--signal", "KILL")
TYPESCRIPT = """
async function ship(context, [url, customer]) {
  const book = async () => void (await fetch(url, { method: "POST", body: customer }));
  await context.step("book", book, { limit: `dhl/${customer}` });
}
"""
lock, open_calls, is_slow = threading.Lock(), Counter(), threading.Event()


def carrier(_, customer):
    with lock:
        open_calls[customer] += 1
    time.sleep(0.5)
    time.sleep(600 * is_slow.is_set())
    with lock:
        open_calls[customer] -= 1
    return 200, {}, b"null"


with World(engines=option("--engines", 3), shards=6) as w:
    workflow.set_limit(w.client, "ts/", "dhl", concurrency=LIMIT)
    first, victim = w.nodes("engine")[:2]
    w.serve("ts", TYPESCRIPT, endpoint=first["address"])
    url, watch = _serve(carrier), Stopwatch()
    for n in range(12 * KEYS * LIMIT):
        w.start(f"ts/ship/{n}", [url, str(n % KEYS)])
    time.sleep(1)
    is_slow.set()
    time.sleep(2)
    in_time(until(lambda: list(open_calls.values()) == [LIMIT] * KEYS), f"the calls are {open_calls}")
    if FAULT == "STOP" and not CONTROL:
        w.pause(victim)
    elif not CONTROL:
        os.kill(victim["pid"], signal.Signals["SIG" + FAULT])
    time.sleep(10)
    watch.given_under(55)
    over = [calls for calls in open_calls.values() if calls > LIMIT]
    verdict(not over, f"{len(over)} of {KEYS} customers are over their limit of {LIMIT}, with {over} calls")
