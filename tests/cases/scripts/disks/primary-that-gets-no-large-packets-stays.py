"""One storage node of three gets no large packets, as with a wrong MTU on its switch port. It leads the shard
of a tag that is used only as a further tag. The other two reach each other and everyone else. Right: within
40 s, appends of 4 KiB with that further tag work again. The control drops all the packets for that node.
"""

from kit.case import CONTROL, given, sh, until, verdict
from kit.network import Net

with Net(routed=True, shards=2, engines=1) as c:
    home, further = (tags[0] for tags in c.tags_by_shard("engine0"))

    def primaries():
        return [shard["primary"] for shard in c.status()["shards"]]

    def append():
        return c.append("engine0", home, bytes(4096), also=further)

    given(until(lambda: len(set(primaries())) == 2, 30), "one node leads both shards")
    victim = primaries()[1]
    largest = 10 if CONTROL else 1400
    sh(f"tc qdisc add dev v{c.number[victim]} root tbf rate 10mbit burst {largest} limit 1000000")
    right = until(lambda: append()[0] == 201, 40)
    said = c.cli("status").stdout.split("\n")[0]
    verdict(right, f"{victim} has the fault, and {primaries()} lead; an append gets {append()}; {said}")
