"""A tag has lost a record to a trim. An HTTP caller appends a new ID to it without `since`, and all
sequencers restart while that waits in the engine. Right: it lands, or the answer says to try again.
--control: only storage restarts.
"""

import http.client
import json
import os
import signal
import time

import metalog
from kit.case import CONTROL, await_stop, given, scratch, until, verdict
from kit.hosts import Local

c = Local(scratch() + "/cluster", "--set", "retention.ids=0s")
client = metalog.Client(c.node("engine0")["address"], timeout=60)
client.trim(client.append("stock", "old").seq + 1, wait=True)
storage, sequencers = (
    [it["pid"] for it in c.status()["nodes"] if it["role"] == role] for role in ("storage", "sequencer")
)


def send(id):
    connection = http.client.HTTPConnection(c.url().removeprefix("http://"))
    connection.request("POST", "/v1/records?tag=stock&timeout=60", "new", {"Idempotency-Key": id})
    return connection


given(until(lambda: send(str(time.time_ns())).getresponse().status == 307, 30), "nothing is redirected")
for pid in storage:
    os.kill(pid, signal.SIGSTOP)
await_stop(*storage)
waiting = send("new")
time.sleep(0.5)
for pid in storage + ([] if CONTROL else sequencers):
    os.kill(pid, signal.SIGKILL)
given(until(lambda: c.run("up")[0] == 0, 60), "it didn't start again")
reply = waiting.getresponse()
answer = json.load(reply)
verdict(reply.status < 400 or answer["retry"], f"{reply.status} {answer}")
