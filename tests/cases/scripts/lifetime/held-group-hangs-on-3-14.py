"""`held-group-hangs-beside-a-polling-branch`, with the function under Python 3.14 or later. Right: the
workflow ends. --control: no branch polls.
"""

import sys

from kit.case import python_from, vary

sys.executable = python_from(14)
vary("held-group-hangs-beside-a-polling-branch")
