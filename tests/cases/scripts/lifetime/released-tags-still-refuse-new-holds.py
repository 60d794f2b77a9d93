"""Once held records take half of a loop's space, new holds fail, and the remedy is "release tags and trim".
Here all appends hold their tags, as workflows' do, until they are refused. The log is trimmed to its end, as
a retention by age would do. Then every tag is released, and the log is trimmed to its end again. New holds
must now work.
--control: there is no trim before the releases.
"""

import time

from kit.case import CONTROL, given, until, verdict
from kit.lifetime import attempt, cluster

c, log = cluster("storage.capacity=32MiB", "storage.segment=1MiB", "retention.ids=1s", shards=1)


def hold(tag, size=0):
    return attempt(lambda: log.append(tag, bytes(size), id="first", hold=True))


tags = []
while hold(tag := f"case/{len(tags)}", 200_000) != "disk_full":
    tags.append(tag)
    given(len(tags) < 150, "no hold was refused")
    time.sleep(0.02)
if not CONTROL:
    log.trim(log.tail() + 1)
    given(
        until(lambda: all(c.files(name, "held-*") for name in c.named("storage")), 40), "nothing was copied"
    )
    time.sleep(3)
for tag in tags:
    log.release(tag)
given(not list(log.held()), "a tag is still held")


def trim_and_hold():
    log.trim(log.tail() + 1)
    return hold("new") != "disk_full"


worked = until(trim_and_hold, 60, gap=1)
status, said = c.cli("append", "newer", "", "--hold")
verdict(
    worked, f"{len(tags)} tags were released and the log was trimmed. A new hold then got: {status} {said}"
)
