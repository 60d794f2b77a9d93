"""Two of three hosts' engines fall silent, as when their machines lose power. The third host is probed at
once. Right: it isn't safe to stop, since it has the last engine. --control: the engines are killed, which
closes their connections.
"""

import signal

from kit.case import BIN, CONTROL, given, run, scratch, until, verdict
from kit.hosts import Hosts

HOSTS = ["127.0.0.2", "127.0.0.3", "127.0.0.4"]

c = Hosts(scratch() + "/cluster", HOSTS, "--shards", "2")
c.start()


def probe():
    return run(BIN, "probe", "safe-to-stop", "--config", c.file, HOSTS[0])


given(c.healthy(40) and until(lambda: probe()[0] == 0), "the sound cluster can't do without the host")
c.send(signal.SIGKILL if CONTROL else signal.SIGSTOP, "engine1", "engine2")
verdict(until(lambda: probe()[0] != 0, 1), probe()[1] or "the host is called safe to stop")
