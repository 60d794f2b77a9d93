"""`gather` is given a generator, as in docs/python.md, whose 300th record is too large. If the call raises
an error with the outcome `not_applied`, none of its appends may be in the log. The control has no such
record.
"""

import time

import metalog
from kit.case import CONTROL, verdict
from kit.local import Cluster
from metalog import request


def main():
    with Cluster(engines=1) as c:
        client = metalog.Client(c.nodes("engine")[0]["address"])
        client.append("first", b"")
        rows = [b"scanned"] * 299 + [b"x" * (100 if CONTROL else 2 << 20)]
        try:
            client.gather(request.append(f"parcel/{n}", row) for n, row in enumerate(rows))
            said = "results"
        except metalog.MetalogError as error:
            said = f"{error.code} {error.outcome}"
        time.sleep(1)
        made = client.tail() - 1
        return "not_applied" in said and made > 0, f"gather gave {said}, and made {made} records"


wrong, saw = main()
verdict(not wrong, saw)
