"""A projection follows the prefix `ship/`, and has all of its records. Other tags get records, the log is
trimmed, and 3 s later the follower's engine is restarted with SIGTERM. No record of `ship/` was trimmed
unseen, so the follower must go on and get the next one. With --control the engine isn't restarted.
"""

import os
import signal
import subprocess
import sys
import time

from kit.callers import Background
from kit.case import BIN, CONTROL, PYTHON_SDK, given, verdict
from kit.local import small_cluster

PROGRAM = """
import metalog
for record in metalog.Client().follow(prefix="ship/", batches=True):
    print(record.data.decode(), flush=True)
"""
with small_cluster() as c:
    engines = c.nodes("engine")
    env = {
        **os.environ,
        "METALOG_ENDPOINT": ",".join(e["address"] for e in engines),
        "PYTHONPATH": PYTHON_SDK,
    }
    c.run("append", "ship/1", "first")
    followers = {
        name: subprocess.Popen(command, env=env, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
        for name, command in (
            ("Python", [sys.executable, "-B", "-c", PROGRAM]),
            ("command line", [BIN, "read", "--prefix", "ship/", "--follow"]),
        )
    }
    try:
        given(all("first" in it.stdout.readline() for it in followers.values()), "a follower didn't begin")
        for number in range(5):
            last = c.run("append", f"visit/{number}", "x")
        time.sleep(2)
        c.run("trim", "--before", last)
        time.sleep(3)
        if not CONTROL:
            os.kill(engines[0]["pid"], signal.SIGTERM)
            time.sleep(3)
            c.run("up")
        c.run("append", "ship/2", "second")
        lines = {name: Background(it.stdout.readline) for name, it in followers.items()}
        saw = {name: (line.result() or "nothing").strip() for name, line in lines.items()}
    finally:
        for it in followers.values():
            it.kill()
    verdict(all(line.endswith("second") for line in saw.values()), f"the followers' next lines: {saw}")
