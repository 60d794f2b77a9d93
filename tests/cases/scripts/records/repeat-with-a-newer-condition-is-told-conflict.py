"""docs/promises.md: "The ID is checked before the condition", and a repeat "whose record only a further tag's
hold still keeps" fails with `trimmed`. A booking is appended to an account, and to a held order as a further
tag. The account is trimmed and forgotten. A function that runs again reads the account's last number, as it
did the first time, and repeats the booking on that condition, just after another has appended. Right:
`trimmed`, and not a `conflict` that says that nothing was applied and leaves the ID free. --control: the
repeat has the first call's condition.
"""

from kit.case import CONTROL, given, verdict
from kit.local import client_of, small_cluster
from metalog import MetalogError

PAIRS = [(f"account/{number}", f"order/{number}") for number in range(12)]  # Most lie on two shards.

with small_cluster(set=["retention.ids=1s"]) as c:
    log, first = client_of(c), {}
    for account, order in PAIRS:
        log.append(order, "placed", hold=True)
        first[account] = log.append(account, "opened").seq
        log.append(account, "booked", id="booking", also=[order], if_last=first[account])
    log.trim(log.tail() + 1, forget=True, wait=True)
    answers = []
    for account, order in PAIRS:
        given([it.id for it in log.records(order)][-1] == "booking", "the order has lost the booking")
        seen = log.append(account, "a later entry").seq
        log.append(account, "another's entry")
        try:
            log.append(
                account, "booked", id="booking", also=[order], if_last=first[account] if CONTROL else seen
            )
            answers.append("appended")
        except MetalogError as error:
            answers.append(f"{error.code} ({error.outcome})")
    wrong = [it for it in answers if not it.startswith("trimmed")]
    verdict(not wrong, f"{len(wrong)} of {len(answers)} repeats weren't told `trimmed`: {set(answers)}")
