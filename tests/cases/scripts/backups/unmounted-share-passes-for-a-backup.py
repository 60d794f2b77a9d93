"""A cluster on one machine backs itself up to a folder on a mounted disk. The disk is unmounted, and the
mount point stays. Right: the backup doesn't go on in the mount point as if all were well, so `status --check`
fails, or the disk has the later records once it is back. --control: the disk stays mounted.
"""

import time

from kit.case import CONTROL, scratch, sh, verdict
from kit.s3_store import Site, files_with

disk, point = scratch(), scratch()
sh(f"mount --bind {disk} {point}")
site = Site(point + "/log")
site.must("append", "orders", "first")
site.catch_up()
if not CONTROL:
    sh(f"umount --lazy {point}")
site.must("append", "orders", "the second")
time.sleep(25)
passes, line = site.run("status", "--check")[0] == 0, site.backup()
hidden = [] if CONTROL else files_with(point, b"the second")
site.must("down")
if CONTROL:
    sh(f"umount {point}")
said = site.run("restore", disk + "/log", "--check")[1]
verdict(
    not passes or "through record 2" in said,
    f"`status --check` passes: {passes}, with {line}. The record is in {hidden} under the mount point."
    f" The disk: {said.splitlines()[-1]}",
)
