"""A function under a limit of 10 calls a second stalls for 5 s. Right: no second has over 14 calls, where the
manual allows 11. --control: there is no stall.
"""

from kit.case import vary

vary("cold-start-bunches-a-rate-limits-calls", "--most", "14", "--sdk=py")
