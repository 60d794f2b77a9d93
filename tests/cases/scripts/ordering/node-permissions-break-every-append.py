"""docs/typescript.md: the SDK is for Node 18 or later. A program runs under Node's permission model, and may
read only its own files and the SDK's. Right: it can append. --control: it may read /dev/urandom too.
"""

import json
import os

from kit.case import CONTROL, TS_SDK, needs, run, scratch, verdict
from kit.local import configured_engine, small_cluster

PROGRAM = """
import { Client } from %s;
console.log(await new Client().append("a", "b")
  .then(() => "appended", (error) => `${error.code} ${error.resource}`));
"""
usage = run("node", "--help")[1]
flag = needs(
    next((it for it in ("--permission", "--experimental-permission") if f" {it}" in usage), None), "Node 20"
)

with small_cluster(cores=2, engines=1) as c:
    with open(path := scratch() + "/program.mjs", "w") as file:
        file.write(PROGRAM % json.dumps(TS_SDK))
    readable = [path, os.path.dirname(os.path.dirname(TS_SDK)) + "/*", *["/dev/urandom"] * CONTROL]
    rights = [f"--allow-fs-read={it}" for it in readable] + ["--allow-net"] * ("--allow-net" in usage)
    _, out = run(
        "node",
        "--no-warnings",
        flag,
        *rights,
        path,
        env=os.environ | {"METALOG_ENDPOINT": configured_engine(c)},
    )
    verdict(out == "appended", out[-300:])
