"""Files are removed under one running storage node of three, and one sequencer, as a cleaner of old files
would. docs/protocol/shards.md: lost files are found and mended while the node serves. Right: within 30 s,
which is two rounds of the scrub here, each kind of file is back, or the node says that something is wrong.
The control removes a segment.
"""

import os
import time

from kit.case import CONTROL, finish, given, scratch, until
from kit.nodes import nodes_from_up

flags = ("--storage", 9, "--shards", 3, "--engines", 1, "--set", "storage.segment=256KiB")
c = nodes_from_up(scratch() + "/c", *flags)
engine = c.engine()
for n in range(300):
    last = c.put(f"t/{n}", "first", os.urandom(20000), engine, hold="true" if n < 100 else None)
given(c.cli("trim", "--before", last // 2)[0] == 0, "the trim failed")
given(until(lambda: all(c.files(name, "held-*") for name in c.named("storage")), 30), "nothing was copied")
time.sleep(5)

# Each is a replica of another shard.
stores = [shard["replicas"][0] for shard in c.status()["shards"]]
given(len(set(stores)) == 3, "two shards share a node")
kinds = (
    {"segment-*": stores[0]} if CONTROL else dict(zip(("index-*", "held-*", "drafts"), stores, strict=True))
)
kinds |= {} if CONTROL else {"metalog-?": "sequencer0"}
said = {name: len(c.log(name)) for name in kinds.values()}
for pattern, name in kinds.items():
    given(c.files(name, pattern), f"{name} has no {pattern}")
    for path in c.files(name, pattern):
        os.remove(path)


def is_noticed(pattern):
    name = kinds[pattern]
    complains = any(word in c.log(name)[said[name] :] for word in (" warning ", " error "))
    return bool(c.files(name, pattern)) or complains or c.engine(name).get("/healthz")[0] != 200


def all_are_noticed():
    c.put(f"new/{time.time()}", "first", b"x", engine)
    return all(map(is_noticed, kinds))


until(all_are_noticed, 30, 0.2)
check = c.cli("status", "--check")[0]
finish(
    [
        (kind, is_noticed(kind), f"on {name}; status --check exits with {check}")
        for kind, name in kinds.items()
    ]
)
