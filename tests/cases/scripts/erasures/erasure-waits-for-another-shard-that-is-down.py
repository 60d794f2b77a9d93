"""One shard's replicas are all down. A person's tags are on the other shard, which works. Their records have
been trimmed, but a held feed still has them under a further tag. The tags are erased.

Right: each erasure returns, and the feed gives tombstones. "Other shards keep working" while one is down.
With --control, nothing is trimmed first.
"""

from kit.case import CONTROL, given, verdict
from kit.core_log import attempt, client_of, cluster

c, log = cluster(storage=6, shards=2)
groups = [shard["replicas"] for shard in c.status()["shards"]]
given(not set(groups[0]) & set(groups[1]), f"the shards share nodes: {groups}")


def is_on_shard_0(tag):
    seq = log.append(tag, "hello").seq
    return bool(log.read(after=seq - 1, upto=seq, share=(0, 2)).records)


feed, *people = [tag for n in range(80) if is_on_shard_0(tag := f"person/{n}")][:13]
start = log.append(feed, "begin", hold=True).seq
for person in people:
    log.append(person, "personal data", also=[feed])
if not CONTROL:
    log.trim(log.tail() + 1)

c.stop(*groups[1])
quick = client_of(c, timeout=4)
log.append(feed, "its shard still works")

failures = [error for person in people if (error := attempt(lambda p=person: quick.erase(p)))]
readable = [record.tag for record in log.records(feed, after=start) if record.tag != feed and record.data]
verdict(
    not failures and not readable,
    f"{len(failures)} of {len(people)} erasures failed, {len(readable)} tags are readable: {failures[:1]}",
)
