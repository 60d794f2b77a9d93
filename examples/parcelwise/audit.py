"""Judges a run by the outside ledger, without looking at the log."""

from collections.abc import Iterator
from typing import Any

from outside import Ledger

STAGES = ["charge", "label", "clear", "deliver"]


def problems(ledger: Ledger, inputs: dict[str, Any], results: dict[str, str]) -> Iterator[str]:
    boxes = sorted(deed.detail for deed in ledger.deeds("label"))
    if boxes != list(range(1, len(boxes) + 1)):
        yield f"the parcels got the boxes {boxes}"
    for subject, order in inputs.items():
        deeds = ledger.deeds(subject=subject)
        is_container = subject.startswith("container/")
        if [deed.action for deed in deeds] != (["seal"] if is_container else STAGES):
            yield f"{subject} went through {[deed.action for deed in deeds]}"
        elif results[subject] != deeds[-1].receipt:
            yield f"{subject}'s result is {results[subject]}, not {deeds[-1].receipt}"
        elif is_container:
            parcels = [
                name
                for name in inputs
                if name.startswith("shipment/") and inputs[name]["container"] == subject
            ]
            before = ledger.deeds()[: ledger.deeds().index(deeds[0])]
            arrived = [deed.receipt for deed in before if deed.action == "label" and deed.subject in parcels]
            if len(arrived) != order or sorted(arrived) != sorted(deeds[0].detail):
                yield f"{subject} was sealed with {deeds[0].detail} when {arrived} had arrived"
        elif deeds[0].detail != order["price"]:
            yield f"{subject} was billed {deeds[0].detail}, not {order['price']}"


def table(ledger: Ledger, shipments: list[str]) -> Iterator[str]:
    yield f"  {'shipment':<13}{'asked to bill':>14}{'billed':>8}{'amount':>9}   delivered"
    for subject in shipments:
        charges = ledger.deeds("charge", subject)
        amount = f"{sum(deed.detail for deed in charges)} EUR"
        delivered = ", ".join(deed.receipt for deed in ledger.deeds("deliver", subject))
        asked = ledger.requests["charge", subject]
        yield f"  {subject:<13}{asked:>14}{len(charges):>8}{amount:>9}   {delivered}"
