"""Two standbys in two regions follow one backup. They have the same file, as with one chart or one set of
internal host names. The operator promotes the first. Right: the second doesn't end with success, which would
start its nodes as a second cluster. --control: the second has another shape.
"""

import os
import shutil
import time

from kit.case import CONTROL, given, scratch, verdict
from kit.far_store import Standby, backed_up_site

root = scratch()
place = root + "/bucket"
backed_up_site(root + "/old", place)
first = Standby(root + "/first", place)
if not CONTROL:
    os.mkdir(root + "/second")
    shutil.copy(first.file, root + "/second")
second = Standby(root + "/second", place, *(["--storage=4"] if CONTROL else []), may_be_refused=True)
given("nothing is lost" in first.promote(), "the handover wasn't lossless")
time.sleep(6)
verdict(
    second.process.poll() != 0, f"the second `metalog standby` has the exit status {second.process.poll()}"
)
