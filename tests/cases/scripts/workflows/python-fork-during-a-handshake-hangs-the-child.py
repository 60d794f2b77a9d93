"""A thread makes a Python program's first call, over TLS or by a host name, and the main thread forks within
3 ms, in 60 programs. Each child must be told the tail. --control: the first call ends before the fork.
"""

import os

from kit.callers import output, python
from kit.case import CONTROL, finish
from kit.local import give_a_secret, run_metalog, small_cluster

PROGRAM = """
import os, signal, threading
def connect():
    with metalog.Client(%r, token=%r, ca_file=%r, timeout=15) as client:
        client.tail()
for number in range(60):
    if os.fork() == 0:
        (first := threading.Thread(target=connect)).start()
        first.join() if %r else time.sleep(number**2 / 1.2e6)
        if os.fork() == 0:
            signal.alarm(14)
            connect()
            os._exit(0)
        os._exit(os.wait()[1] != 0)
    if os.wait()[1]:
        sys.exit(print(f"child {number} hung"))
print("all were answered")
"""
with small_cluster(engines=1) as c:
    token, ca = give_a_secret(c)("--all"), os.path.join(c.dir, "ca.pem")
    with open(ca, "w") as file:
        file.write(run_metalog("ca", "--config", os.path.join(c.dir, "cluster.toml")).stdout)
    address = c.nodes("engine")[0]["address"]
    ways = {"TLS": "tls://" + address, "a name": address.replace("127.0.0.1", "localhost")}
    saw = {way: output(python(address, PROGRAM % (to, token, ca, CONTROL)), 120) for way, to in ways.items()}
    finish([(way, seen.endswith("all were answered"), seen) for way, seen in saw.items()])
