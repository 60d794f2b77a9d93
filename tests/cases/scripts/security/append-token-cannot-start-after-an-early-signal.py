"""A webhook whose token may only append signals a workflow that hasn't begun, and then starts it. The start
must succeed, in both SDKs, over HTTP and on the command line. With --control the token may also read. With
--forgotten, other tags have been forgotten before.
"""

import os
import sys
import time

import metalog
from kit.case import CONTROL, TS_SDK, must_run, verdict
from kit.local import Engine, give_a_secret, run_metalog, small_cluster
from metalog import workflow

NODE = """
const { Client, workflow } = await import(process.argv[1]);
console.log(String(await workflow.start(new Client(), "ship/ts").catch((error) => error.code)));
"""
with small_cluster(set=["retention.ids=0"]) as c:
    engine, token_for = c.nodes("engine")[0], give_a_secret(c)
    token = token_for("--append", "ship/", *(["--read", "ship/"] if CONTROL else []))
    admin = metalog.Client(engine["address"], token=token_for("--all"))
    admin.trim(admin.append("filler", b"").seq + 1, forget="--forgotten" in sys.argv)
    time.sleep(18 if "--forgotten" in sys.argv else 0)  # Then storage has dropped what it knew of them.
    client = metalog.Client(engine["address"], token=token)
    for way in ("py", "ts", "http", "cli"):
        workflow.signal(client, f"ship/{way}", "paid")
    try:
        saw = {"py": workflow.start(client, "ship/py")}
    except metalog.MetalogError as error:
        saw = {"py": error.code}
    env = os.environ | {"METALOG_ENDPOINT": engine["address"], "METALOG_TOKEN": token}
    saw["ts"] = must_run("node", "--input-type=module", "-e", NODE, TS_SDK, env=env).strip()
    headers = {"Authorization": "Bearer " + token}
    saw["http"] = Engine(engine["http"]).call("POST", "/v1/workflows/start", b"1", headers, id="ship/http")[0]
    flags = "--endpoint", engine["address"], "--token", token
    saw["cli"] = run_metalog("workflows", "start", "ship/cli", *flags).returncode
    verdict(saw == {"py": True, "ts": "true", "http": 201, "cli": 0}, f"the starts gave {saw}")
