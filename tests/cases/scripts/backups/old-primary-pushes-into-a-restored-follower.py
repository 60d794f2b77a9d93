"""Two of three storage nodes are restored in place, under new sequencers. The third is forgotten: it runs on
as the old primary, with the old sequencers and engines, and gets an append. No restored node may take that
record. The old cluster was restarted twice after the backup, which gives its shard the epoch that the
restored one would get if it skipped none. `--control` stops the old primary first.
"""

import signal
import time

from kit.case import BIN, CONTROL, given, must_run, scratch, until, verdict
from kit.hosts import Hosts, append
from kit.local import Engine

root = scratch()
storage = [f"127.0.0.{n} storage" for n in (2, 3, 4)]
old = Hosts(root + "/old", [f"127.0.1.{n} sequencer engine" for n in (1, 2, 3)] + storage, "--shards", 1)
old.start()
given(old.healthy() and append(old.url(), "before", 3), "the old cluster doesn't serve")
time.sleep(2)
must_run(BIN, "backup", root + "/backup", "--insecure", "--config", old.file)
for _ in range(2):
    old.stop()
    old.start()
    given(old.healthy(), "the old cluster didn't come back")
shard = old.status()["shards"][0]
followers = [name for name in shard["replicas"] if name != shard["primary"]]
old.stop(*followers, *([shard["primary"]] if CONTROL else []))

new = Hosts(
    root + "/new", [f"127.0.2.{n} sequencer engine" for n in (1, 2, 3)] + storage, "--shards", 1, like=old
)
restored = ["sequencer0", "sequencer1", "sequencer2", *followers]
new.restore(root + "/backup", *restored)
new.start(*restored, "engine0")
given(
    until(lambda: '"serving": true' in new.cli("status", "--json")[1], 30), "the restored one doesn't serve"
)
Engine(old.url()).append("account", "lost", b"OLD-HISTORY", timeout=2)
old.stop()

given(append(new.url(), "new", 1), "an append failed")
new.stop(number=signal.SIGTERM)
found = must_run("sh", "-c", f"grep -rl OLD-HISTORY {new.dir}/data || true")
verdict(not found, f"restored files with the old history's record: {found or 'none'}")
