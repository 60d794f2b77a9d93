"""`metalog read` promises to escape control characters, so that a record can neither steer the terminal nor
pass for two lines. This record has DEL, the one-character CSI (U+009B) and the line break NEL (U+0085). The
control has their 7-bit forms.
"""

import subprocess
import unicodedata

from kit.case import BIN, CONTROL, given, verdict
from kit.local import client_of, small_cluster

with small_cluster(engines=1) as c:
    client_of(c).append("note", "a\b\x1b[2J\nb" if CONTROL else "a\x7f\x9b2J\x85b", id="1")
    line = subprocess.run([BIN, "read", "note", "--dir", c.dir], capture_output=True).stdout.decode()
given(line.endswith("b\n"), f"it printed {line!r}")
raw = [each for each in line[:-1].replace("\t", "") if unicodedata.category(each) == "Cc"]
verdict(not raw, f"it printed {line!a}, with the control characters {raw!a}")
