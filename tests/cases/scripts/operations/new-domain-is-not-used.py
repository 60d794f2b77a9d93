"""A cluster in two racks gets a node in a third. Then every shard should be in three racks, as it is in the
control, which is founded with the same five nodes. Or `status --check` must fail.
"""

from kit.case import CONTROL, given, scratch, until, verdict
from kit.hosts import Hosts

root = scratch()
lines = ["127.0.0.1 sequencer engine domain=rack0"] + [
    f"127.0.0.{2 + i} storage domain=rack{i // 2}" for i in range(5)
]
first = Hosts(root + "/first", lines if CONTROL else lines[:-1], "--shards", 8)
first.start()
given(first.healthy(), "the cluster doesn't serve")
if not CONTROL:
    grown = Hosts(root + "/grown", lines, "--shards", 8, like=first)
    grown.start("storage4")
    status, out = first.cli("member", "add", "storage4", "--config", grown.file)
    given(status == 0, out)


def crowded():
    status = first.status()
    rack = {n["name"]: n["domain"] for n in status["nodes"]}
    return [s["id"] for s in status["shards"] if len({rack[r] for r in s["replicas"]}) < 3]


if until(lambda: not crowded(), 12):
    verdict(True, "every shard is in three racks")
check = first.cli("status", "--check")[0]
verdict(
    check != 0,
    f"shards {crowded()} of 8 keep two replicas in one rack, and status --check exits with {check}",
)
