"""A function's URL has a host name, and its server closes each connection that falls idle. Workflows
are started for 20 s, and the engine must live. --control: the URL has an address.
"""

import itertools
import os
import time

from kit.callers import Background
from kit.case import CONTROL, TS_SDK, given, spawn, until, verdict
from kit.local import Cluster, client_of
from metalog import workflow

FUNCTION = """
import { createServer } from "node:http";
import { Client, workflow } from %r;
const ship = async (context) => await context.sleep("rest", 50);
const server = createServer(workflow.nodeHandler(new Client(), { "shipment/": ship }));
server.on("request", (request, answer) => answer.on("finish", () => request.socket.end()));
server.listen(8000, "127.0.0.1");
"""


def start_many(sender):
    for number in itertools.count():
        workflow.start(client, f"shipment/{sender}-{number}", None)
        time.sleep(0.01)


def failed_check():
    with open(f"{c.dir}/logs/engine0.log") as log:
        return next((line for line in log if "CHECK failed" in line), None)


with Cluster(engines=1, shards=4, function=f"=http://{'127.0.0.1' if CONTROL else 'localhost'}:8000/") as c:
    client, environment = client_of(c), os.environ | {"METALOG_ENDPOINT": c.nodes("engine")[0]["address"]}
    spawn("node", "--input-type=module", "-e", FUNCTION % TS_SDK, env=environment)
    began = time.monotonic()
    for sender in range(8):
        Background(lambda sender=sender: start_many(sender))
    if failure := until(failed_check, 20):
        verdict(False, f"the engine aborted after {time.monotonic() - began:.1f} s: {failure}")
    given((it := workflow.show(client, "shipment/0-0")).state == "completed", f"the first workflow is {it}")
    verdict(True, "the engine lived")
