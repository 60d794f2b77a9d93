"""docs/promises.md says that an append which never landed fails with `trimmed` only after a delay of 15 s,
or of a quarter of the time that a busy log keeps its records. Here the log has grown steadily for a minute
and its disks are nearly full. The Python SDK's first append of an ID waits in a paused engine until the SDK
goes on to another, 2 s later. Meanwhile they fill up, and the operator trims. Within 15 s the call must not
fail as `trimmed`. `--control` leaves room on the disks.
"""

import os
import signal
import threading
import time

import metalog
from kit.case import CONTROL, given, scratch, verdict
from kit.nodes import nodes_from_up


def case(root):
    c = nodes_from_up(
        root + "/c",
        "--storage",
        3,
        "--shards",
        1,
        "--engines",
        2,
        "--set",
        "storage.segment=1MiB",
        "--set",
        f"storage.capacity={'256' if CONTROL else '24'}MiB",
    )
    live, answers = c.engine("engine0"), []
    c.stop("engine0")  # So that the client begins at engine1.
    client = metalog.Client([c.nodes[name]["address"] for name in ("engine1", "engine0")], silence_limit=2)
    client.append("account", b"opened", id="first")
    c.start("engine0")
    for n in range(330):  # 21 MiB
        c.put("filler", f"f{n}", os.urandom(64 << 10), live)
        time.sleep(0.18)
    tail = client.tail()

    def pay():
        began = time.time()
        try:
            answers.append((True, client.append("account", b"10 euros", id="payment", timeout=28)))
        except metalog.MetalogError as error:
            answers.append(
                (error.code != "trimmed", f"{error!r}, outcome {error.outcome}, retry {error.retry}")
            )
        answers.append(time.time() - began)

    c.send(signal.SIGSTOP, "engine1")
    time.sleep(0.3)
    late = threading.Thread(target=pay)
    late.start()
    time.sleep(0.1)
    for n in range(60):
        status, reply = live.append("filler", f"g{n}", os.urandom(64 << 10))
        if status != 201:
            break
        before = reply["seq"]
    given(CONTROL or reply.get("error") == "disk_full", f"the disks didn't fill: {status} {reply}")
    given(live.call("POST", "/v1/trim", before=before, upto=before)[0] == 200, "the trim failed")
    late.join()
    return (
        answers[0][0] or answers[1] >= 15,
        f"after {answers[1]:.1f} s the call got {answers[0][1]}; it began at tail {tail}, and the trim "
        f"was before {before}",
    )


verdict(*case(scratch()))
