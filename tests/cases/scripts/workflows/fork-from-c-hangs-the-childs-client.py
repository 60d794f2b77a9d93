"""A thread makes a Python program's first call, over TLS, and C code forks within 3 ms without Python's
hooks, in up to 30 programs. Right: each child is told the tail. --control: the fork is Python's own.
--safe: the C code calls `PyOS_BeforeFork` and its partners, as CPython requires.
"""

from pathlib import Path

from kit.callers import output, python
from kit.case import CONTROL, SAFE, given, verdict
from kit.local import give_a_secret, run_metalog, small_cluster

PROGRAM = """
import ctypes, os, signal, threading
c = ctypes.PyDLL(None)
def fork_with_hooks():
    c.PyOS_BeforeFork()
    child = c.fork()
    c.PyOS_AfterFork_Parent() if child else c.PyOS_AfterFork_Child()
    return child
fork = os.fork if %r else fork_with_hooks if %r else c.fork
def connect():
    with metalog.Client(%r, token=%r, ca_file=%r, timeout=10) as client:
        client.tail()
for number in range(30):
    if os.fork() == 0:
        threading.Thread(target=connect).start()
        time.sleep(number / 10_000)
        if (child := fork()) == 0:
            connect()
            os._exit(0)
        threading.Timer(14, os.kill, (child, signal.SIGALRM)).start()
        os._exit(abs(os.waitstatus_to_exitcode(os.wait()[1])))
    if status := os.waitstatus_to_exitcode(os.wait()[1]):
        sys.exit(print(f"child {number}", "hung" if status == signal.SIGALRM else "failed"))
print("all were answered")
"""
with small_cluster(engines=1) as c:
    token, ca = give_a_secret(c)("--all"), Path(c.dir, "ca.pem")
    ca.write_text(run_metalog("ca", "--config", Path(c.dir, "cluster.toml")).stdout)
    address = c.nodes("engine")[0]["address"]
    said = output(python(address, PROGRAM % (CONTROL, SAFE, "tls://" + address, token, str(ca))), 120)
    given(said.endswith(("hung", "answered")), said)
    verdict(said.endswith("answered"), said)
