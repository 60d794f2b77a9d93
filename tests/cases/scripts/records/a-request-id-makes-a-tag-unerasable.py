"""`metalog erase TAG` erases any tag that isn't a key of shared state, and docs/limits.md reserves no request
ID but `$erased`. Here two plain tags are erased. In "own", the tag's last record has the ID `$op/1`. In
"further", that record is another tag's, and has this one as a further tag. Either the append must be
refused, or the erasure must work.
--control: the ID is `op/1`.
"""

from kit.case import CONTROL, finish
from kit.core_log import attempt, cluster

c, log = cluster("storage.segment=4MiB")


def erase(label, home, also):
    tag, secret = f"person/{label}", f"the address of {label}".encode()
    log.append(tag, secret)
    attempt(lambda: log.append(home, "paid", id="op/1" if CONTROL else "$op/1", also=also))
    status, said = c.cli("erase", tag, "--wait")
    left = c.nodes_with(secret)
    advised = c.cli("erase", tag, "--key", "--wait") if status else None
    return label, not left, f"erase says {said!r} and leaves the data on {left}; with --key: {advised}"


finish([erase("own", "person/own", []), erase("further", "order/1", ["person/further"])])
