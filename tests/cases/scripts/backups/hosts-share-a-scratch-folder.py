"""docs/backups.md: `--scratch FOLDER` takes a restore's download, and the hosts needn't wait for each other.
Three hosts that lack room name one mounted folder, and restore side by side, a moment apart. NFS doesn't pass
a folder's lock on to other hosts, so here each such lock is granted. Right: each restore ends well, or says
that the folder is in use. --control: each has its own folder.
"""

import os
import re
import time
from concurrent.futures import ThreadPoolExecutor

from kit.case import BIN, CONTROL, given, run, scratch, verdict
from kit.hosts import nodes_of
from kit.s3_store import Site
from kit.strace import tampering

place, share = scratch() + "/backup", scratch()
site = Site(place)
with site.client() as client:
    for number in range(150):
        client.append(f"scan/{number}", os.urandom(1 << 20))
site.catch_up()
site.must("down")
given(len(nodes_of(site.file)) == 7, "not three hosts")
status, said = run(BIN, "restore", place, "--config", site.file, "--name", "sequencer0,sequencer1,sequencer2")
given(status == 0, said)
flags = re.search(r"--join \w+ --point [\d.]+", said)[0].split()


def restore(host):
    time.sleep(0.2 * host)
    folder = scratch() if CONTROL else share
    own_locks = tampering("flock", "retval=0", folder + "/metalog-download")
    words = ("restore", place, "--config", site.file, "--name", f"storage{host}", *flags, "--scratch", folder)
    return run(*own_locks, BIN, *words)


with ThreadPoolExecutor(3) as pool:
    failed = [said.splitlines()[-1] for status, said in pool.map(restore, range(3)) if status != 0]
verdict(all("in use" in it for it in failed), f"{len(failed)} of 3 failed: {failed}")
