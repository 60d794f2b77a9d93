"""A token for "a/", a prefix that has no function, appends 60,000 records with the ID `workflow/start` and
31 further tags of its own. A dispatcher keeps each with its further tags in memory, for good. Right: the
idle engine stays below 256 MiB, with engine.memory at 64 MiB. The control gives the records a plain ID.
"""

import time

from kit.case import CONTROL, until, verdict
from kit.handlers import Handler
from kit.secured import SecuredCluster, note_tags
from metalog import request as build


def main():
    with SecuredCluster(
        shards=1, settings={"engine.memory": "64MiB"}, functions={"ship/": Handler().url}
    ) as c:
        note_tags(c)
        tenant, also = c.client(c.tenant("a/")), [f"a/{n:02}" + "x" * 250 for n in range(31)]
        for first in range(0, 60000, 500):
            tenant.gather(
                [
                    build.append(f"a/{n}", b"{}", id="plain" if CONTROL else "workflow/start", also=also)
                    for n in range(first, first + 500)
                ]
            )
        time.sleep(5)
        idle = c.engine.memory_mib("VmRSS")
        c.restart_engines()
        c.await_health()
        until(lambda: c.engine.metric("dispatcher_partitions") == 1, 30)
        again = c.engine.memory_mib("VmRSS")
        return (
            max(idle, again) < 256,
            f"the idle engine has {idle} MiB resident, and {again} MiB after a restart, with "
            f"engine.memory at 64 MiB",
        )


verdict(*main())
