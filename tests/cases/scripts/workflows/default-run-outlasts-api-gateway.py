"""docs/workflows.md: after about half of the function's timeout, which is 60 s by default, a run leaves
further steps to the next, and API Gateway is named as a way to serve it. That gives a call up after 29 s.
Eight workflows each have 45 steps of 0.9 s, and nothing crashes. Right: no call is given up, and no step is
called twice. --control: the function's timeout is 25 s.
"""

import threading

from kit.case import CONTROL, given, until, verdict
from kit.lambdas import Lambda
from kit.workflows import World

PYTHON = """
def ship(context, _):
    for number in range(45):
        name = f"label {number}"
        context.step(name, lambda key: (bank(name, key, context.id), time.sleep(0.9))[0])
"""
given_up = []


def gateway(id, headers, body):
    answers = []
    call = threading.Thread(
        target=lambda: answers.append(function.invoke(headers, body, "rest")), daemon=True
    )
    call.start()
    call.join(29)
    return answers[0] if answers else given_up.append(id) or (504, {}, b"Endpoint request timed out")


with World(set=["dispatcher.timeout=25s"] * CONTROL) as w:
    function, w.route = Lambda(w, "py", PYTHON), gateway
    ids = [f"py/ship/{number}" for number in range(8)]
    for id in ids:
        w.start(id)
    given(until(lambda: all(map(w.has_ended, ids)), 120), w.describe(ids[0]))
    repeats = sum(w.bank.calls.values()) - len(w.bank.calls)
    verdict(
        not given_up and not repeats,
        f"{len(given_up)} calls were given up, and {repeats} of 360 steps repeated",
    )
