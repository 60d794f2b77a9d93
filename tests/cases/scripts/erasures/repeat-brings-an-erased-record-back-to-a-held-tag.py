"""A customer's address is appended to the customer's tag, with a held account as a further tag. The customer
is erased, the log is trimmed, and the window passes. The account's hold still keeps the record, as a
tombstone. Right: a repeat fails with `trimmed`, as "a retry of an erased append" does (docs/lifetime.md), and
as one does "whose record only a further tag's hold still keeps" (docs/promises.md). So the account doesn't
get it twice, and the erased data stays away. --control: nothing is erased.
"""

import time

from kit.case import CONTROL, given, verdict
from kit.lifetime import attempt, cluster, trim_all

c, log = cluster("retention.ids=1s")


def send():
    return attempt(lambda: log.append("customer/42", "1 Secret Street", id="address-1", also=["account/7"]))


def addresses():
    return [(r.seq, r.id, bytes(r.data)) for r in log.records("account/7") if r.tag == "customer/42"]


log.append("account/7", "", id="open", hold=True)
send()
if not CONTROL:
    log.erase("customer/42", wait=True)
trim_all(log)
given(len(addresses()) == 1, "the hold didn't keep the record")
end = time.monotonic() + 30
while len(addresses()) == 1 and time.monotonic() < end:
    answer = send()
    time.sleep(0.5)
verdict(len(addresses()) == 1, f"the last repeat got {answer}, and the held account has {addresses()}")
