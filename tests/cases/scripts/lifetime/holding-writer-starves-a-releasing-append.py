"""One writer appends to a tag with `hold`, one call after another. A caller that is 20 ms from its engine
appends to the tag with `release`. The cluster is healthy, so that call must succeed within its timeout, in
every client. In the control the writer holds the tag only with its first append.
"""

import time

from kit.callers import cli, output, python, summary, typescript
from kit.case import CONTROL, given, later, until, verdict
from kit.local import Cluster, client_of
from kit.proxies import Link

with Cluster(engines=1) as c:
    at, seen = c.nodes("engine")[0]["address"], {}
    client_of(c).append("busy", "first", hold=True)
    writer = python(at, f"while True:\n    c.append('busy', 'step', hold={not CONTROL})")
    later(writer.kill)
    far = Link(at)
    far.watch = lambda is_request, message: time.sleep(0.02) if is_request else None
    client = client_of(c)
    given(until(lambda: client.tail() > 50), "the writer doesn't write")
    callers = {
        "python": python(far.address, "print(c.append('busy', 'end', release=True))"),
        "typescript": typescript(
            far.address, "console.log(await c.append('busy', 'end', { release: true }));"
        ),
        "cli": cli(far.address, "append", "busy", "end", "--release", "--json"),
    }
    for name, caller in callers.items():
        said = output(caller)
        seen[name] = "duplicate" not in said, said
    wrong, saw = summary(seen)
verdict(not wrong, saw)
