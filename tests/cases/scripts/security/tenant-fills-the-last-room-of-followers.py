"""docs/quotas.md: "In a cluster with tokens, no tenant can take all of a storage loop's last room". Of three
storage nodes, one has room for 80 MiB, and the others for 64. A tenant appends to one tag until it is
refused, and that tag's primary is on the larger node. Right: another tenant can still append a small record.
--control: all three have 64 MiB.
"""

import time

from kit.case import CONTROL, MIB, given, verdict
from kit.secured import SecuredCluster, refused


class Uneven(SecuredCluster):
    def write_config(self):
        super().write_config()
        larger = self.storage[0]
        start = larger.start

        def start_with_more_room():
            usual, self.file = self.file, self.file + ".larger"
            with open(usual) as source, open(self.file, "w") as copy:
                copy.write(source.read().replace("64MiB", "64MiB" if CONTROL else "80MiB"))
            start()
            self.file = usual

        larger.start = start_with_more_room


def is_led_by_the_larger(tag):
    before = c.storage[0].metric("storage_appended_records_total")
    for _ in range(20):
        greedy.append(tag, "x")
    return c.storage[0].metric("storage_appended_records_total") >= before + 20


with Uneven(storage=3, settings={"storage.capacity": "64MiB", "storage.segment": "4MiB"}) as c:
    greedy, other = c.client(c.tenant("a/")), c.client(c.tenant("b/"))
    tag = next(filter(is_led_by_the_larger, (f"a/{number}" for number in range(50))), None)
    given(tag, "the larger node is no primary")
    refusals = 0
    while refusals < 5:
        refusals = refusals + 1 if refused(lambda: greedy.append(tag, b"x" * (MIB // 16), timeout=3)) else 0
        time.sleep(0.5 * bool(refusals))
    codes = [refused(lambda it=it: other.append(f"b/{it}", "x", timeout=5)) for it in range(8)]
    stored = [round(node.metric("log_stored_bytes") / MIB, 1) for node in c.storage]
    verdict(not any(codes), f"the nodes store {stored} MiB, and another tenant's first appends got {codes}")
