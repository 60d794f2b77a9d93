"""A webhook whose token may only append starts a workflow, and is delivered again. Right: the repeat
returns false in both SDKs, as it does over HTTP; or the first start is refused too. With --control the
token may also read.
"""

import json
import os
import subprocess
import sys

from kit.case import CONTROL, PYTHON_SDK, given, verdict
from kit.local import Engine, give_a_secret, small_cluster

PYTHON = """
import json, metalog
from metalog import workflow
def start():
    try: return workflow.start(metalog.Client(), "ship/py", {"price": 10})
    except metalog.MetalogError as error: return error.code
print(json.dumps([start(), start()]))
"""
NODE = """
const { Client, workflow } = await import(process.argv[1]);
const start = () => workflow.start(new Client(), "ship/ts", { price: 10 }).catch((error) => error.code);
console.log(JSON.stringify([await start(), await start()]));
"""
with small_cluster() as c:
    engine = c.nodes("engine")[0]
    token = give_a_secret(c)("--append", "ship/", *(["--read", "ship/"] if CONTROL else []))
    env = {
        **os.environ,
        "METALOG_ENDPOINT": engine["address"],
        "METALOG_TOKEN": token,
        "PYTHONPATH": PYTHON_SDK,
    }
    saw = {}
    for name, command in (
        ("Python", [sys.executable, "-B", "-c", PYTHON]),
        (
            "TypeScript",
            ["node", "--input-type=module", "-e", NODE, os.path.abspath("clients/typescript/dist/index.js")],
        ),
    ):
        done = subprocess.run(command, env=env, capture_output=True, text=True)
        given(done.returncode == 0, done.stderr[-300:])
        saw[name] = json.loads(done.stdout)
    http = [
        Engine(engine["http"]).call(
            "POST", "/v1/workflows/start", b"1", {"Authorization": "Bearer " + token}, id="ship/http"
        )[0]
        for _ in "12"
    ]
    verdict(
        all(pair in ([True, False], ["forbidden"] * 2) for pair in saw.values()),
        f"a start and its repeat gave {saw}, and over HTTP {http}",
    )
