"""Threads of a Python program make connections over TLS, while its main thread runs commands by `subprocess`
as a given user. That forks from C, without Python's hooks. Right: the program lives, and all calls work.
--control: no user is given, so `subprocess` uses `vfork`, which runs no hooks at all.
"""

import os
import sys
from pathlib import Path

from kit.case import CONTROL, PYTHON_SDK, given, option, run, verdict
from kit.local import give_a_secret, run_metalog, small_cluster

PROGRAM = """
import metalog, os, subprocess, threading, time
options = {} if %r else {"user": os.getuid()}
def connect():
    for _ in range(500):
        with metalog.Client(%r, token=%r, ca_file=%r, timeout=30) as client:
            client.tail()
threads = [threading.Thread(target=connect) for _ in range(4)]
for thread in threads:
    thread.start()
while any(thread.is_alive() for thread in threads):
    subprocess.run(["true"], check=True, **options)
    time.sleep(0.1)
print("it lived")
"""
with small_cluster(engines=1) as c:
    token, ca = give_a_secret(c)("--all"), Path(c.dir, "ca.pem")
    ca.write_text(run_metalog("ca", "--config", Path(c.dir, "cluster.toml")).stdout)
    program = PROGRAM % (CONTROL, "tls://" + c.nodes("engine")[0]["address"], token, str(ca))
    env = os.environ | {"PYTHONPATH": option("--python-sdk", PYTHON_SDK)}
    status, said = run(sys.executable, "-c", program, env=env, timeout=120)
    given("Traceback" not in said, said)
    verdict(status == 0, f"its status is {status}: {said}")
