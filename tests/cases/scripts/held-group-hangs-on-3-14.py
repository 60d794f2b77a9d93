"""`held-group-hangs-beside-a-polling-branch`, with the function under Python 3.14 or later. Right: the
workflow ends. --control: no branch polls.
"""

import shutil
import sys

from kit.case import given, run, vary

found = filter(None, (shutil.which(f"python3.{minor}") for minor in range(19, 13, -1)))
sys.executable = next((it for it in found if run(it, "--version")[0] == 0), None)
given(sys.executable, "no Python 3.14 or later")
vary("held-group-hangs-beside-a-polling-branch")
