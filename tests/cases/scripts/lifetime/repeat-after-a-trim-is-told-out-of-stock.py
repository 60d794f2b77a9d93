"""An order takes the last of a stock. The key has more operations, and a trim takes its older records. A
second later, well within `retention.ids`, the order is repeated with its ID.
Right: the repeat gets the first answer, or fails with `Trimmed`. Not with the reducer's exception, which
says that the operation hasn't counted and that its ID is free (docs/state.md).
--control: there is no trim.
"""

import time

import metalog
from kit.case import CONTROL, given, verdict
from kit.local import client_of, small_cluster


def reducer(count, take):
    if take > count:
        raise ValueError("out of stock")
    return count - take, "reserved"


with small_cluster(engines=1) as c:
    client = client_of(c)
    stock = metalog.State(client, "stock/", reducer, initial=5)
    stock.apply("leeds", 5, id="order-7")
    for _ in range(60):
        stock.apply("leeds", 0)
    time.sleep(1)
    if not CONTROL:
        client.trim(client.append("filler", b"").seq + 1)
    time.sleep(1)
    given(stock.get("leeds") == 0, "the order hasn't counted")
    try:
        answer = stock.apply("leeds", 5, id="order-7")
    except metalog.Trimmed as error:
        verdict(True, error)
    except ValueError as error:
        verdict(False, f"the order has the stock, and its repeat raised {error!r}")
    verdict(answer == "reserved", f"the repeat got {answer!r}")
