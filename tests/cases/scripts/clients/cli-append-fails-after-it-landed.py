"""An append that failed had no effect, unless its message says that it may have. Here standard output is a
file on a full disk. The control's output has room.
"""

import subprocess

import metalog
from kit.case import BIN, CONTROL, verdict
from kit.local import Cluster


def main():
    with Cluster(engines=1) as c, open("/dev/null" if CONTROL else "/dev/full", "w") as sink:
        at = c.nodes("engine")[0]["address"]
        done = subprocess.run(
            [BIN, "append", "invoice/1", "charge", "--endpoint", at],
            stdout=sink,
            stderr=subprocess.PIPE,
            text=True,
        )
        count = len(list(metalog.Client(at).records("invoice/1")))
        wrong = (
            done.returncode != 0
            and count > 0
            and "effect" not in done.stderr
            and "appended" not in done.stderr
        )
        return wrong, f"status {done.returncode}, {done.stderr.strip()!r}, and the tag has {count} record"


wrong, saw = main()
verdict(not wrong, saw)
