"""A storage node is frozen for 15 s, while a second process with its name starts at another address with an
empty folder. Right: once the node wakes, one of the two runs on. --control: it is frozen for 2 s.
"""

import signal
import time
from pathlib import Path

from kit.case import CONTROL, free_port, scratch, until, verdict
from kit.network import Net

with Net(engines=1, shards=2) as net:
    text = Path(net.file).read_text()
    for port in (7000, 7001):
        text = text.replace(f":{port + 2 * net.number['storage0']}", f":{free_port()}")
    (file := Path(scratch(), "cluster.toml")).write_text(text)
    net.fill("engine0", 5)
    net.send("storage0", signal.SIGSTOP)
    net.start("twin", "--config", file, "--name", "storage0")
    time.sleep(2 if CONTROL else 15)
    net.send("storage0", signal.SIGCONT)
    both = until(lambda: {"storage0", "twin"} <= set(net.ended()), 8)
    verdict(not both, f"halted: { {name: net.log(name).splitlines()[-1] for name in net.ended()} }")
