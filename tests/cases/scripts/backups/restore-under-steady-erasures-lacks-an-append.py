"""While a backup runs, programs keep correcting addresses: each appends a new one, and then erases its tag up
to the old one. Every tag always has an address, so it has one after a restore. The control doesn't erase.
"""

import shutil
import threading
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from kit.case import CONTROL, scratch, verdict
from kit.local import client_of, small_cluster

PEOPLE = [f"person/{number}" for number in range(16)]


def keep_correcting(tag, old):
    while not done.is_set():
        new = client.append(tag, "an address").seq
        if not CONTROL:
            client.erase(tag, upto=old)
        old = new


with small_cluster() as c:
    client, backup, done = client_of(c), scratch(), threading.Event()
    with ThreadPoolExecutor(len(PEOPLE)) as pool:
        work = [pool.submit(keep_correcting, tag, client.append(tag, "an address").seq) for tag in PEOPLE]
        try:
            c.run("backup", backup, "--rate", "256KiB")  # The rate stands for a busier log.
        finally:
            done.set()
        for each in work:
            each.result()
    c.run("down")
    # The disks are lost, or the restore would repeat the erasures that followed the backup.
    for folder in filter(Path.is_dir, Path(c.dir).glob("s*[0-9]")):
        shutil.rmtree(folder)
    c.run("restore", backup)
    c.run("up")
    without = set(PEOPLE) - {record.tag for record in client_of(c).records() if record.id != "$erased"}
    verdict(not without, f"{len(without)} of {len(PEOPLE)} tags have no address")
