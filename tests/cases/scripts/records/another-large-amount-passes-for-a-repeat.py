"""Two different operations are applied to a key with one ID. Their amounts are whole numbers past 2**64, as
sums in wei are, which Python and the log keep exactly.
Right: another operation with a used ID fails with `IdReused` (docs/state.md). It isn't confirmed and dropped.
--control: the amounts are below 2**63.
"""

import metalog
from kit.case import CONTROL, given, verdict
from kit.local import client_of, small_cluster

with small_cluster(engines=1) as c:
    wallets = metalog.State(client_of(c), "wallet/", lambda wei, op: (wei + op["add"], "credited"), initial=0)
    first = 10**18 if CONTROL else 10**20
    wallets.apply("ada", {"add": first + 1}, id="transfer-7")
    given(wallets.get("ada") == first + 1, "the state isn't exact")
    try:
        answer = wallets.apply("ada", {"add": first + 5000}, id="transfer-7")
    except metalog.IdReused as error:
        verdict(True, error)
    verdict(False, f"adding {first + 5000} was answered {answer!r}, and the key has {wallets.get('ada')}")
