"""A cluster of 0.2.0 (e21aa9e) gets a storage node, is stopped, and is started by this build. It must
serve, with all its records. The control adds no node. METALOG_OLD_BINARY names the old program.
"""

from kit.case import BIN, CONTROL, given, old_binary, scratch, verdict
from kit.hosts import Local, append, ids, nodes_of
from kit.local import Engine

old = old_binary("0.2.0")
root = scratch()
c = Local(root + "/c", "--engines", 1, binary=old)
acked = append(c.url(), "r", 200)
given(len(acked) == 200, "appends failed")
if not CONTROL:
    c.must("member", "add", "storage3", "--role", "storage")
c.must("down")
c.bin = BIN
status, out = c.run("up", "--timeout", 25)
found = ids(c.url())
waiting = {
    n["name"]: Engine("http://" + n["http"]).get("/healthz")
    for n in nodes_of(c.file)
    if n["role"] == "storage"
}
print(out, waiting, sep="\n")
verdict(
    status == 0 and found == acked,
    f"up exited with {status}, the log has {found and len(found)} of 200 records, and "
    f"{sum('its folder has shard' in str(w) for w in waiting.values())} storage nodes wait because of a "
    f"shard that isn't placed there",
)
