"""A read with limit=0 of a tag that has never had a record must say `more: false`, or be refused. With
--control the limit is 1.
"""

from kit.case import CONTROL, verdict
from kit.local import Engine, small_cluster

with small_cluster() as c:
    c.run("append", "other/1", "x")
    status, page = Engine(c.urls()[0]).get(tag="never/used", limit=1 if CONTROL else 0)
    verdict(
        status == 400 or (status == 200 and not page["more"]), f"a tag with no record gave {status} {page}"
    )
