"""A Python program runs one command after another by `subprocess`, as a given user, which forks from C. One
other thread makes calls over new TLS connections, with a timeout of 2 s. Right: each call ends, with an
answer or an error. --control: no user is given, so `subprocess` uses `vfork`, which runs no hooks.
"""

import os
import sys
from pathlib import Path

from kit.case import CONTROL, PYTHON_SDK, given, option, run, verdict
from kit.local import give_a_secret, run_metalog, small_cluster

PROGRAM = """
import contextlib, metalog, os, subprocess, threading, time
options, began = {} if %r else {"user": os.getuid()}, time.monotonic()
def connect():
    global began
    for _ in range(200):
        began = time.monotonic()
        with contextlib.suppress(metalog.MetalogError):
            with metalog.Client(%r, token=%r, ca_file=%r, timeout=2) as client:
                client.tail()
(thread := threading.Thread(target=connect)).start()
while thread.is_alive() and time.monotonic() < began + 10:
    subprocess.run(["true"], check=True, **options)
print("a call is still open after 10 s" if thread.is_alive() else "all calls ended", flush=True)
os._exit(0)
"""
with small_cluster(engines=1) as c:
    token, ca = give_a_secret(c)("--all"), Path(c.dir, "ca.pem")
    ca.write_text(run_metalog("ca", "--config", Path(c.dir, "cluster.toml")).stdout)
    program = PROGRAM % (CONTROL, "tls://" + c.nodes("engine")[0]["address"], token, str(ca))
    env = os.environ | {"PYTHONPATH": option("--python-sdk", PYTHON_SDK)}
    status, said = run(sys.executable, "-c", program, env=env, timeout=300)
    given(status == 0, f"{status} {said}")
    verdict(said == "all calls ended", said)
