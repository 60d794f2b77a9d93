"""Payments are appended to their shipments, with a held account as a further tag. The log is trimmed, and the
account gives them up 10 s later, before they were copied. Right: for `retention.ids` after that release,
no repeat of a payment makes a second record. --control: the account is the home tag.
"""

import time

from kit.case import CONTROL, Stopwatch, verdict
from kit.lifetime import attempt, cluster, trim_all

WINDOW_S = 16
c, log = cluster(f"retention.ids={WINDOW_S}s", shards=4)


def pay_all():
    def pay(shipment):
        home, further = ("account/7", shipment) if CONTROL else (shipment, "account/7")
        return attempt(lambda: log.append(home, "", id=f"pay {shipment}", also=[further]))

    return [pay(f"shipment/{i}") for i in range(12)]


log.append("account/7", "", id="open", hold=True)
pay_all()
trim_all(log)
time.sleep(10)
stopwatch = Stopwatch()
log.release("account/7", before=log.tail())
time.sleep(9)
again = [answer.seq for answer in pay_all() if not isinstance(answer, str)]
stopwatch.given_under(WINDOW_S)
verdict(not again, f"the repeats made {again or 'nothing'}")
