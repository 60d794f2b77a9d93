"""A child's input has a name that was cut in the middle of an emoji. Both SDKs record such text, and the
cluster's JSON parser refuses it. When the child is cancelled by force, its parent must hear of it. Refusing
the value at `child` would be right too.
"""

import json
import logging
import sys

from kit.case import CONTROL, free_port, until
from kit.handlers import serve
from kit.local import Cluster, client_of
from metalog import workflow

logging.disable(logging.CRITICAL)
name = "Ada" if CONTROL else json.loads('"Ada \\ud83d"')
port = free_port()
with Cluster(function=f"w/=http://127.0.0.1:{port}/") as c:
    client = client_of(c)
    serve(
        client,
        port,
        {
            "w/parent": lambda context, _: context.child("w/child", {"name": name}),
            "w/child": lambda context, _: context.wait_for("go"),
        },
    )
    workflow.start(client, "w/parent", None)
    if not until(lambda: "w/child\twaiting" in c.run("workflows", "list"), 10):
        state = workflow.show(client, "w/parent").state
        print(f"no child was started, and the parent is {state}")
        sys.exit(0 if state in ("failed", "retrying") else 2)
    c.run("workflows", "cancel", "w/child", "--force")
    told = until(lambda: workflow.show(client, "w/parent").state == "failed", 20)
    print("the parent heard of it" if told else "20 s after its child was cancelled, the parent still waits")
    sys.exit(not told)
