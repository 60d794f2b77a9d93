"""docs/operations.md: `status --check` "fails unless every node in the leading sequencer's file is up and
reachable". A storage node is put in the file, the sequencers are restarted with that file, and `member add`
is forgotten. The node is down. Right: the check fails. The control puts an engine in the file instead.
"""

import signal

from kit.case import BIN, CONTROL, given, must_run, scratch, until, verdict
from kit.hosts import Hosts

c = Hosts(
    scratch() + "/c", [f"127.0.0.{n}" for n in (2, 3, 4)], "--shards", 2, "--set", "storage.segment=1MiB"
)
c.start()
given(c.healthy(), "the cluster didn't become healthy")
line = f"127.0.0.5 {'engine' if CONTROL else 'storage'}\n"
must_run(BIN, "config", "-", "--add", "--data-dir", c.dir + "/data", cwd=c.dir, input=line.encode())
c.stop(number=signal.SIGTERM)
c.start()
given(until(lambda: c.cli("append", "parcel/1", "scanned", "--id", "scan")[0] == 0, 60), "it doesn't serve")
passed = c.healthy(15)
verdict(not passed, f"status --check {'passes' if passed else 'fails'}: {c.cli('status')[1].splitlines()[0]}")
