"""The log takes about 85% of `retention.size`, and nothing is appended any more. Adding a storage node, and
then draining another, must delete no record, since one replica of the log is as large as before. The
control changes no member.
"""

import time

from kit.callers import ids_of, send_all
from kit.case import CONTROL, given, verdict
from kit.local import Cluster, client_of
from metalog import request

SIZE = 128 << 20


def case():
    with Cluster(shards=16, set=f"retention.size={SIZE}") as c, client_of(c) as log:
        stored = n = 0
        while stored < 0.85 * SIZE:
            send_all(log, (request.append(f"t/{n + i}", bytes(4000)) for i in range(500)))
            n += 500
            stored = n * 4100
        time.sleep(3)
        given(c.status()["trimmed_before"] == 1, "the log was trimmed before any move")
        for words in [] if CONTROL else [("add", "storage3", "--role", "storage"), ("drain", "storage0")]:
            c.run("member", *words)
            time.sleep(4)
            print(words[0], "->", c.status()["trimmed_before"] - 1, "trimmed")
        time.sleep(8 if CONTROL else 1)
        lost = c.status()["trimmed_before"] - 1
        first = ids_of(log, "t/0")
        return lost == 0, (
            f"{lost} of {n} records ({100 * lost // n}%) were trimmed from a log of {stored >> 20} MiB, with "
            f"retention.size={SIZE >> 20}MiB; the first tag reads as {first if lost else 'usual'}"
        )


verdict(*case())
