"""The only sequencer gets a new address by the steps of docs/operations.md: "Change the file, restart the
node, and run member add again". The command must finish, and the cluster must take appends. The control
moves one of three sequencers in the same way.
"""

import signal
from pathlib import Path

from kit.case import CONTROL, given, scratch, verdict
from kit.hosts import Hosts, append

root = scratch()
others = "sequencer " if CONTROL else ""
c = Hosts(
    root + "/c",
    [
        "127.0.0.9 sequencer",
        f"127.0.0.1 {others}storage engine",
        f"127.0.0.2 {others}storage",
        "127.0.0.3 storage",
    ],
    "--shards",
    4,
)
c.start()
given(c.healthy() and len(append(c.url(), "before", 5)) == 5, "the cluster doesn't serve")
text = Path(c.file).read_text()
Path(c.file).write_text(text.replace("127.0.0.9:", "127.0.0.19:"))
c.stop("sequencer0", number=signal.SIGTERM)
c.start("sequencer0")
status, out = c.cli("member", "add", "sequencer0", "--config", c.file, timeout=25)
acked = append(c.url(), "after", 5)
verdict(
    status == 0 and len(acked) == 5,
    f"member add {'has not ended after 25 s' if status is None else f'ended with {status}'} "
    f"({out[-130:]}); {len(acked)} of 5 appends succeeded",
)
