"""An alarm's handler raises once, in the Python SDK's own code, as the loop enters the callback that sends
an AsyncClient's calls. The process idles for a while. Right: a later call with a timeout of 0.5 s ends within
10 s. The alarms are real, and the handler lets those pass that strike elsewhere. In the control it raises at
the entry of the callback that reads answers.
"""

import asyncio
import contextlib
import random
import signal

import metalog
from kit.case import CONTROL, given, verdict
from kit.local import Cluster, configured_engine

CALLBACK = "_on_ready" if CONTROL else "_on_turn"
struck = []


def on_alarm(_, frame):
    method = frame.f_locals.get("method") if "/metalog/" in frame.f_code.co_filename else None
    if getattr(method, "__name__", "") == CALLBACK and frame.f_lineno == frame.f_code.co_firstlineno:
        struck.append(frame.f_code.co_name)
        raise TimeoutError()
    signal.setitimer(signal.ITIMER_REAL, random.uniform(0.0001, 0.0005))


async def work(client):
    with contextlib.suppress(metalog.MetalogError):
        while not struck:
            await client.tail()


async def main(endpoint):
    asyncio.get_running_loop().set_exception_handler(lambda *_: None)
    client = metalog.AsyncClient(endpoint, timeout=0.5)
    signal.signal(signal.SIGALRM, on_alarm)
    signal.setitimer(signal.ITIMER_REAL, 0.1)
    await asyncio.wait([asyncio.create_task(work(client))], timeout=20)
    signal.setitimer(signal.ITIMER_REAL, 0)
    given(struck, "no alarm struck there")
    await asyncio.sleep(2)
    calls = [asyncio.create_task(client.append("parcel/1", b"x")) for _ in range(3)]
    _, pending = await asyncio.wait(calls, timeout=10)
    return not pending, f"{len(pending)} of 3 later appends with a timeout of 0.5 s were pending after 10 s"


with Cluster(engines=1) as c:
    right, saw = asyncio.run(main(configured_engine(c)))
verdict(right, saw)
