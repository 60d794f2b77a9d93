"""docs/workflows.md names API Gateway as a way to serve a function on AWS Lambda, and a limit bounds how many
steps call an outside system at once. Its HTTP APIs answer 503, and not 504, when their time is up, and the
function goes on. Here that time is one second, and a booking takes six. Right: a carrier with a limit of two
has at most two calls at once. --control: the gateway answers 504.
"""

import threading
import time

from kit.case import CONTROL, given, option, until, verdict
from kit.lambdas import Lambda
from kit.workflows import World, _serve
from metalog import workflow

PYTHON = """
def ship(context, url):
    context.step("book", lambda key: urllib.request.urlopen(url, key.encode()).status, limit="dhl")
"""
STATUS = 504 if CONTROL else option("--status", 503)
calls, at_once = [], []


def carrier(_, key):
    calls.append((key, now := time.monotonic()))
    at_once.append(sum(now < began + 6 for _, began in calls))
    time.sleep(6)
    return 200, {}, b""


def gateway(_id, headers, body):
    answers = []
    call = threading.Thread(target=lambda: answers.append(function.invoke(headers, body)), daemon=True)
    call.start()
    call.join(1)
    return answers[0] if answers else (STATUS, {}, b'{"message":"Service Unavailable"}')


with World() as w:
    function, url, w.route = Lambda(w, "py", PYTHON), _serve(carrier), gateway
    workflow.set_limit(w.client, "py/", "dhl", concurrency=2)
    time.sleep(2)
    ids = [f"py/ship/{number}" for number in range(6)]
    for id in ids:
        w.start(id, url)
    given(until(lambda: all(map(w.has_ended, ids)), 90), [w.describe(id) for id in ids])
    verdict(
        max(at_once) <= 2, f"the carrier had {max(at_once)} calls at once, and {len(calls)} for 6 bookings"
    )
