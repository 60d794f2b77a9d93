"""Calls with lent places wait in a frozen function's socket, and their engine is killed, so no failure is
recorded. The function wakes with a clock that lags by a minute. Right: the limit holds.
"""

from kit.case import vary

vary("frozen-function-uses-expired-loans", "--crash")
