"""A step succeeds, and returns a Decimal, as boto3 does for each number from DynamoDB. No retry can record
that. Right: the outside system isn't called again and again, as it isn't for a result that is too large.
--control: the result is too large.
"""

import time

from kit.case import CONTROL, given, until, verdict
from kit.workflows import World

SOURCE = """
import decimal
async def ship(context, order):
    await context.step("mail", lambda key: bank("mail", key, context.id) and %s)
""" % ('"x" * (2 << 20)' if CONTROL else 'decimal.Decimal("9.99")')
with World() as w:
    w.serve("py", SOURCE)
    w.start(id := "py/ship/1")
    given(until(lambda: w.bank.calls["mail", id], 30), w.describe(id))
    time.sleep(10)
    verdict(
        w.bank.calls["mail", id] == 1, f"{w.bank.calls['mail', id]} calls in 10 s, and it is {w.describe(id)}"
    )
