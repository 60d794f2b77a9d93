"""Finds the highest offered rate at which cold resumes keep a p99 of 50 ms.

Storage copies held records only now and then, and is much slower meanwhile. A short trial can miss that, so
a rate counts only once it has held for the whole time. The search begins high, since a rate that is too high
mostly fails early. It descends until a rate holds, and then climbs until one fails.
"""

import math
from collections.abc import Callable
from dataclasses import dataclass, field

from rig import Report

# A trial runs in these parts of its time, so that it can end as soon as it has failed.
SLICES = (0.075, 0.125, 0.2, 0.2, 0.2, 0.2)
SLOW_SHARE = 0.01
# Of the steps that begin in a trial, this share must also end in it.
LEAST_ENDED = 0.95
# Of the resumes that were asked for. With fewer, the log has too few cold shipments to give a result.
LEAST_COLD = 0.8
STEP_DOWN = 0.9
# After a slice in which most resumes were slow.
LONG_STEP_DOWN = 0.8
# Of the lowest rate that has failed. The search climbs no closer to it.
CLOSEST_SHARE = 0.95
# Of the first rate. Below that the search gives up.
LEAST_SHARE = 0.05

Offer = Callable[[int, float], Report]


@dataclass
class Search:
    rate: int = 0  # Zero if none has held, or too few shipments were cold.
    slices: list[Report] = field(default_factory=list)
    failed_rates: list[int] = field(default_factory=list)


def resumes_in(slices: list[Report]) -> int:
    return sum(report["cold_resume_ms"]["count"] for report in slices)


def slow_in(slices: list[Report]) -> int:
    return sum(report["slow_cold_resumes"] for report in slices)


def begun_in(slices: list[Report]) -> int:
    return sum(report["step_ms"]["count"] for report in slices)


def keeps_up(slices: list[Report]) -> bool:
    """Resumes may be quick while the appends after them pile up."""
    has_failed = any(report["errors"] or report["shed"] for report in slices)
    return not has_failed and sum(report["steps"] for report in slices) >= LEAST_ENDED * begun_in(slices)


def run_trial(offer: Offer, rate: int, share: float, seconds: float) -> tuple[bool, list[Report]]:
    slices: list[Report] = []
    for part in SLICES:
        slices.append(offer(rate, part * seconds))
        if not keeps_up(slices) or slow_in(slices) > SLOW_SHARE * rate * share * seconds:
            return False, slices
    return slow_in(slices) <= SLOW_SHARE * resumes_in(slices), slices


def find_deep_rate(offer: Offer, first_rate: float, share: float, seconds: float) -> Search:
    """`offer` runs an open loop at a rate for some seconds. `share` of its steps begin with a cold resume."""
    search = Search()
    rate = int(first_rate)
    while LEAST_SHARE * first_rate < rate < CLOSEST_SHARE * min(search.failed_rates, default=math.inf):
        has_held, slices = run_trial(offer, rate, share, seconds)
        if not has_held:
            search.failed_rates.append(rate)
            if search.rate:
                break
            is_far_off = 2 * slow_in(slices[-1:]) > resumes_in(slices[-1:])
            rate = int(rate * (LONG_STEP_DOWN if is_far_off else STEP_DOWN))
        elif resumes_in(slices) > LEAST_COLD * share * begun_in(slices):
            search.rate, search.slices = rate, slices
            rate = math.ceil(rate / STEP_DOWN)
        else:
            search.slices = search.slices or slices
            break
    return search
