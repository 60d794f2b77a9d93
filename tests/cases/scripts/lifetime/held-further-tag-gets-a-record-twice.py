"""One home tag and request ID make one record while that record is kept, and under a held tag all promises
still apply to the records that the hold covers, also those that have it as a further tag. A payment is
appended to its shipment, with a held account as a further tag. The log is trimmed, and the window passes. The
account still gives the payment, so a repeat must not put it there a second time. --control: the account is
the home tag.
"""

import time

from kit.case import CONTROL, given, verdict
from kit.lifetime import attempt, cluster, trim_all

c, log = cluster("retention.ids=1s")
home, further = ("account/7", "shipment/42") if CONTROL else ("shipment/42", "account/7")


def pay():
    return attempt(lambda: log.append(home, '{"charge": 100}', id="payment-1", also=[further]))


def payments():
    return [(r.seq, r.tag, r.id) for r in log.records("account/7") if r.id == "payment-1"]


log.append("account/7", "", id="open", hold=True)
pay()
trim_all(log)
given(len(payments()) == 1, "the hold didn't keep the payment")
end = time.monotonic() + 30
while len(payments()) == 1 and time.monotonic() < end:
    answer = pay()
    time.sleep(0.5)
verdict(len(payments()) == 1, f"the last repeat got {answer}, and the held account has {payments()}")
