"""The manual's shipment charges with an undo, and then books a carrier with `cancellable=True`. The carrier
is busy nine times, and its last answer is `RetryAfter(3600)`. The workflow waits, and no call is under way.
The carrier recovers, and the customer cancels. The booking must not be called again, and the workflow must
end as cancelled, with the charge refunded.

With --control the carrier is busy only three times. With --typescript the function is in TypeScript.
With --backoff the Python step raises ordinary errors under `backoff=`, and with --plain under no option.
"""

import json
import os
import sys
import threading
import time
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from urllib.request import urlopen

from kit.case import CONTROL, TS_SDK, free_port, given, spawn, until, verdict
from kit.local import client_of, configured_engine, small_cluster
from kit.served import serve
from metalog import workflow

BACKOFF, PLAIN = "--backoff" in sys.argv, "--plain" in sys.argv
FAILURES = 3 if CONTROL else 12 if PLAIN else 9
effects, refusals = [], []


class Outside(BaseHTTPRequestHandler):
    def log_message(self, *_):
        pass

    def do_GET(self):
        wait = 0
        if self.path == "/book" and len(refusals) < FAILURES:
            refusals.append(1)
            wait = 3600 if len(refusals) == FAILURES else 0.02
        else:
            effects.append(self.path[1:])
        self.send_response(200)
        self.end_headers()
        self.wfile.write(str(wait).encode())


outside = ThreadingHTTPServer(("127.0.0.1", 0), Outside)
threading.Thread(target=outside.serve_forever, daemon=True).start()
URL = f"http://127.0.0.1:{outside.server_port}/"


def call(what):
    if wait := json.load(urlopen(URL + what)):
        raise OSError("503") if BACKOFF or PLAIN else workflow.RetryAfter(wait)
    return what


def ship(context, _):
    context.step("charge", lambda key: call("charge"), undo=lambda key, done: call("refund"))
    options = {"backoff": (0.02, 3600)} if BACKOFF else {}
    return context.step("deliver", lambda key: call("book"), cancellable=True, **options)


TYPESCRIPT = """
import { createServer } from "node:http";
import { Client, workflow } from "%s";
const call = async (what) => {
  const wait = await (await fetch("%s" + what)).json();
  if (wait) throw new workflow.RetryAfter(wait * 1000);
  return what;
};
async function ship(context) {
  await context.step("charge", () => call("charge"), { undo: () => call("refund") });
  return context.step("deliver", () => call("book"), { cancellable: true });
}
createServer(workflow.nodeHandler(new Client(), { "shipment/": ship })).listen(%d, "127.0.0.1");
"""

with small_cluster(engines=1) as c:
    client = client_of(c)
    if "--typescript" in sys.argv:
        port = free_port()
        env = {**os.environ, "METALOG_ENDPOINT": configured_engine(c)}
        spawn("node", "--input-type=module", "-e", TYPESCRIPT % (TS_SDK, URL, port), env=env)
        url = f"http://127.0.0.1:{port}/"
    else:
        url = serve(client, {"shipment/": ship})
    workflow.register(client, "shipment/", url, call_timeout=10)
    workflow.start(client, "shipment/1", None)
    given(until(lambda: len(refusals) == FAILURES, 60, gap=0.01), f"{len(refusals)} calls")
    time.sleep(1)
    before = workflow.show(client, "shipment/1").state
    given(before in ("waiting", "retrying") and effects == ["charge"], f"{before}, {effects}")
    given(workflow.cancel(client, "shipment/1", "the customer has left"), "the cancel was refused")
    until(lambda: workflow.show(client, "shipment/1").state in ("completed", "cancelled", "failed"), 50)
    state = workflow.show(client, "shipment/1").state
    verdict(
        state == "cancelled" and effects == ["charge", "refund"],
        f"cancelled while {before} after {FAILURES} failed calls, it is {state}, with the effects {effects}",
    )
