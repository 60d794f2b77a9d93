"""A gateway answers 504 after two seconds, and the function goes on. Each workflow drops its booking and
ends, and the carrier answers after six seconds. The function's timeout is five minutes. Right: a carrier with
a limit of two never has more calls at once, and gets all six within a minute. --force: an operator ends the
workflows instead. --control: the gateway waits.
"""

import sys
import threading
import time

from kit.case import CONTROL, finish, given, until
from kit.workflows import World, _serve, sdks
from metalog import workflow

SOURCES = {
    "ts": """
async function ship(context, url) {
  const book = async (key) => (await fetch(url, { method: "POST", body: key })).status;
  const loser = new AbortController();
  const step = context.step("book", book, { limit: "dhl", signal: loser.signal });
  await Promise.race([step, context.waitFor("enough")]);
  loser.abort();
}
""",
    "aio": """
async def ship(context, url):
    post = urllib.request.build_opener(urllib.request.ProxyHandler({})).open
    book = lambda key: asyncio.to_thread(lambda: post(url, key.encode()).status)
    step = asyncio.ensure_future(context.step("book", book, limit="dhl", droppable=True))
    await context.wait_for("enough")
    step.cancel()
""",
}


def gateway(id, headers, body):
    answers, function = [], w.routes[id.split("/")[0]]
    call = threading.Thread(target=lambda: answers.append(w.forward(function, headers, body)), daemon=True)
    call.start()
    call.join(None if CONTROL else 2)
    return answers[0] if answers else (504, {}, b"Endpoint request timed out")


def try_with(sdk):
    began, waiting = [], {f"{sdk}/ship/{number}" for number in range(6)}

    def carrier(*_):
        began.append(time.monotonic())
        time.sleep(6)
        return 200, {}, b""

    def end_those_that_have_called():
        for id in [id for id in waiting if any(it.startswith("call/") for it in w.ids(id))]:
            waiting.remove(id)
            w.run("workflows", "cancel", id, "--force") if "--force" in sys.argv else w.signal(id, "enough")
        return not waiting and len(began) >= 6

    w.serve(sdk, SOURCES[sdk])
    workflow.set_limit(w.client, f"{sdk}/", "dhl", concurrency=2)
    time.sleep(2)
    url = _serve(carrier)
    for id in waiting:
        w.start(id, url)
    until(end_those_that_have_called, 60, 0.3)
    given(began, "no booking began")
    most = max(sum(it <= at < it + 6 for it in began) for at in began)
    saw = f"{len(began)} calls began within {began[-1] - began[0]:.1f} s, at most {most} at once"
    return sdk, most <= 2 and len(began) >= 6, saw


with World(set="dispatcher.timeout=5m") as w:
    w.route = gateway
    finish([try_with(sdk) for sdk in sdks(*SOURCES)])
