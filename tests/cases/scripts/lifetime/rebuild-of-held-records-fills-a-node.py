"""No rebuild fills a node, and a shard that fits nowhere gets its replica once a node is added. Here an idle
shard has held records that a trim has passed. One of its nodes dies, and it fits on no other. Then a large,
empty node is added. --control: the same records are neither held nor trimmed.
"""

import time

from kit.case import CONTROL, free_port, given, until, verdict
from kit.rooms import SmallDisks

disks = SmallDisks(storage=6, shards=4)
c, homes = disks.nodes, [set(disks.replicas(shard)) for shard in range(4)]
beside = [shard for shard in (1, 2, 3) if homes[shard] == homes[0]]
apart = [shard for shard in (1, 2, 3) if not homes[shard] & homes[0]]
given(len(beside) == 1 and len(apart) == 2, f"the nodes aren't in two groups: {homes}")
disks.fill([0], 95) if CONTROL else disks.fill_and_trim(0, 95)
for _ in range(2000):
    disks.log.append(disks.tags[beside[0]], "x")
disks.fill(apart, 70)
given(c.healthy(), f"the cluster isn't healthy: {disks.percent_used()}")
time.sleep(2)
at_first = most = disks.percent_used()
c.stop(dead := min(homes[0]))
end = time.monotonic() + 15
while time.monotonic() < end:
    most = {name: max(most[name], used) for name, used in disks.percent_used().items()}
    time.sleep(0.005)
with open(c.file, "a") as file:
    file.write('\n[[node]]\nname = "large"\nrole = "storage"\ndir = "large"\ndomain = "large"\n')
    file.write(f'address = "127.0.0.1:{free_port()}"\n')
c.start("large")
said = c.cli("member", "add", "large", "--config", c.file)[1]
whole = until(lambda: not c.status()["shards"][0]["under_replicated"], 10)
tries = sum(c.log(name).count("can't copy its held records") for name in c.named("storage"))
verdict(
    whole and max(most.values()) <= 90,
    f"without {dead}, the disks went from {at_first} percent up to {most}, and {tries} copies ran out of "
    f"room. `member add` said {said[-70:]!r}. Shard 0 has "
    f"{[(it['node'], it['healthy']) for it in c.status()['shards'][0]['replica_status']]}",
)
