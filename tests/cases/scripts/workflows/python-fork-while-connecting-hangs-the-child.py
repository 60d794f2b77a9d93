"""A thread makes a Python program's first call, and the main thread forks within 2 ms, in 20 programs. Each
child must be told the tail. --control: the first call ends before the fork.
"""

from kit.callers import output, python
from kit.case import CONTROL, given, verdict
from kit.local import small_cluster

PROGRAM = """
import os, signal, threading
(first := threading.Thread(target=c.tail)).start()
first.join() if %r else time.sleep(%f)
if os.fork() == 0:
    signal.alarm(25)
    c.tail()
    os._exit(0)
print("hung" if os.WIFSIGNALED(os.wait()[1]) else "answered")
"""
with small_cluster(engines=1) as c:
    address = c.nodes("engine")[0]["address"]
    for number in range(20):
        said = output(python(address, PROGRAM % (CONTROL, number / 10_000)))
        if said.endswith("hung"):
            verdict(False, f"child {number} hung for 25 s, though its timeout was 10 s")
        given(said.endswith("answered") and "error" not in said, said)
    verdict(True, "every child was answered")
