"""The sequencers and storage nodes are replaced one by one, as docs/operations.md says, and the file is
kept up to date. Then an engine joins through an engine that has run all along. Right: it serves. --control
restarts that seed first.
"""

import signal

from kit.case import CONTROL, given, verdict
from kit.network import Net

with Net() as c:
    c.fill("engine0", 5)
    for role in ("sequencer", "storage"):
        for i in range(3):
            old = f"{role}{i}"
            c.add(f"{role}{i + 3}")
            done = c.cli("member", "remove", old)
            given(done.returncode == 0, f"member remove: {done.stderr}")
            c.stop(old, signal.SIGTERM)
            c.names.remove(old)
            c.write_file()
    if CONTROL:
        c.stop("engine0", signal.SIGTERM)
        c.start("engine0")
    given(c.serves_within(["engine0"], 10), "the seed doesn't serve")
    c.prepare("engine9")
    c.start(
        "engine9",
        "--seed",
        c.address("engine0"),
        "--listen",
        c.address("engine9"),
        "--http",
        f"127.0.0.1:{7001 + 2 * c.number['engine9']}",
    )
    serves = c.serves_within(["engine9"], 15)
    verdict(
        serves,
        f"the new engine served after {serves} s"
        if serves
        else f"the new engine took no append for 15 s: {c.http('engine9').get('/healthz')}",
    )
