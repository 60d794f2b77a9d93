"""All callers of a key run one program, which sets `decimal`'s rounding at its start, as is usual for money.
The reducer adds a fee of 0.025, rounded to cents. Right: every operation adds the same, whoever runs it.
--control: there is one caller, so nobody runs another's operations.
"""

import collections
import subprocess
import sys

from kit.case import CONTROL, given, spawn, verdict
from kit.local import configured_engine, small_cluster

PROGRAM = """
import decimal, sys, metalog
from decimal import Decimal
decimal.getcontext().rounding = decimal.ROUND_HALF_UP
def reducer(total, amount):
    fee = Decimal(amount).quantize(Decimal("0.01"))
    return str(Decimal(total) + fee), str(fee)
fees = metalog.State(metalog.Client(sys.argv[1], timeout=60), "fees/", reducer, initial="0")
print(*(fees.apply("today", "0.025") for _ in range(200)))
"""
with small_cluster() as c:
    words = sys.executable, "-c", PROGRAM, configured_engine(c)
    callers = [spawn(*words, stdout=subprocess.PIPE, text=True) for _ in range(1 if CONTROL else 8)]
    fees = collections.Counter(fee for caller in callers for fee in caller.communicate()[0].split())
    given(fees.total() == 200 * len(callers), "a caller failed")
    verdict(set(fees) == {"0.03"}, f"the fees were {dict(fees)}")
