"""docs/state.md: `metalog state KEY` shows that key. The key "[leeds]" has the state 5, and "leeds" has 7.
Right: `metalog state '[leeds]'` shows 5. The control's key is "(leeds)".
"""

import metalog
from kit.case import CONTROL, verdict
from kit.local import client_of, small_cluster

KEY = "(leeds)" if CONTROL else "[leeds]"

with small_cluster() as c:
    stock = metalog.State(client_of(c), "", lambda count, more: (count + more, None), initial=0)
    stock.apply(KEY, 5, id="first")
    stock.apply("leeds", 7, id="second")
    shown = c.run("state", KEY)
    verdict(shown.startswith(KEY) and shown.endswith("\t5"), f"`metalog state {KEY}` prints: {shown}")
