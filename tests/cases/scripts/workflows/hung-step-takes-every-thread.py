"""A step hangs, as on a socket without a timeout, and each of the function's timeouts brings another run.
Without `attempts`, it must keep no more than three of a WSGI server's threads. With `attempts=2`, its
workflow must end. --control: the step raises instead.
"""

import threading
from concurrent.futures import ThreadPoolExecutor, wait

from kit.case import CONTROL, PATIENCE_S, finish, given, until
from kit.workflows import World

SOURCE = """
async def order(context, attempts):
    def fetch(key):
        if %s: raise TimeoutError()
        bank("hang", key, context.id)
        time.sleep(1e6)
    await context.step("fetch", fetch, attempts=attempts, retries=0)
"""
PLAIN, COUNTED = "py/order/plain", "py/order/counted"
TIMEOUT_S = 1


class InTurn(World):
    """A function counts a call's timeout from its arrival, so after a delay on the way, later than the
    dispatcher does. Here each call waits until the one before has ended, or has hung for a whole timeout."""

    turn = threading.Lock()

    def route(self, id, headers, body):
        if id != PLAIN:
            return super().route(id, headers, body)
        with self.turn:
            hung = self.bank.calls["hang", id]
            answer = ThreadPoolExecutor(1).submit(super().route, id, headers, body)
            until(lambda: answer.done() or self.bank.calls["hang", id] > hung, PATIENCE_S)
            wait([answer], TIMEOUT_S)
        return answer.result()


with InTurn(set=f"dispatcher.timeout={TIMEOUT_S}s") as w:
    w.serve("py", SOURCE % CONTROL)
    w.start(PLAIN)
    w.start(COUNTED, 2)

    def has_settled():
        for id in PLAIN, COUNTED:
            if w.show(id).state == "retrying":
                w.cli("workflows", "retry", id)
        return w.bank.calls["hang", PLAIN] > 3 or any(it.startswith("called/") for it in w.ids(PLAIN))

    given(until(has_settled, 120), w.describe(PLAIN))
    hung, has_ended = w.bank.calls["hang", PLAIN], until(lambda: w.has_ended(COUNTED), 60)
    finish(
        [
            ("plain", hung <= 3, f"{hung} threads hang"),
            ("counted", has_ended and w.bank.calls["hang", COUNTED] <= 2, w.describe(COUNTED)),
        ]
    )
