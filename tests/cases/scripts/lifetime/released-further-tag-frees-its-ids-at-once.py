"""A request ID is taken while its record is kept, and for `retention.ids` after a release has removed it. A
payment is appended to its shipment, with a held account as a further tag, which keeps it past a trim. The
account gives up its old records, and the payment is repeated at once. Right: the repeat fails with `trimmed`,
and the account doesn't get it again. --control: the account is the home tag.
"""

from kit.case import CONTROL, Stopwatch, given, until, verdict
from kit.lifetime import attempt, cluster, trim_all

WINDOW_S = 8
c, log = cluster(f"retention.ids={WINDOW_S}s")
home, further = ("account/7", "shipment/42") if CONTROL else ("shipment/42", "account/7")


def pay():
    return attempt(lambda: log.append(home, '{"charge": 100}', id="payment-1", also=[further]))


def payments(after):
    return [r.seq for r in log.records("account/7", after=after) if r.id == "payment-1"]


def shipment_has_dropped_its_ids():
    return hasattr(attempt(lambda: log.append("shipment/42", "", id="probe")), "duplicate")


log.append("account/7", "", id="open", hold=True)
first = pay().seq
log.append("shipment/42", "", id="probe")
balance = log.append("account/7", '{"balance": 100}', id="balance").seq
trim_all(log)
given(until(shipment_has_dropped_its_ids, 50, 0.5), "the shipment keeps its trimmed IDs")
before = pay()
given(payments(0) == [first], f"the hold doesn't keep just that payment: {before}")

stopwatch = Stopwatch()
log.release("account/7", before=balance)
after = pay()
stopwatch.given_under(WINDOW_S)
again = payments(first)
verdict(
    not again, f"before the release a repeat got {before}, and just after it {after}; {first} and {again}"
)
