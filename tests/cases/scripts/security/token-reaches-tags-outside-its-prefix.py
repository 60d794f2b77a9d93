"""Two different tags have one key in the cluster with this ID (which every client is told in its Welcome).
A token for "parcels/" uses its own one. Right: that shows nothing of the "billing/" tag, adds nothing to
it, and doesn't end its hold. To refuse the token's tag is right too. The control changes one letter of the
token's tag.
"""

from kit.case import CONTROL, given, verdict
from kit.ids import CLUSTER_OF_TWINS, FORGED_TWIN, TWIN
from kit.secured import SecuredCluster, refused

THEIRS, OWN = TWIN, FORGED_TWIN[:-1] + "x" if CONTROL else FORGED_TWIN


def main():
    with SecuredCluster(cluster_id=CLUSTER_OF_TWINS) as c:
        billing, parcels = c.client(c.tenant("billing/")), c.client(c.tenant("parcels/"))
        billing.append(THEIRS, b"card 4242", id="invoice", hold=True)
        given(refused(lambda: parcels.read(THEIRS)) == "forbidden", "a plain read wasn't refused")
        breaches, seen = [], []
        refused(lambda: seen.extend(parcels.records(OWN)))
        if any(record.tag == THEIRS for record in seen):
            breaches.append(f"read {bytes(seen[0].data)} of the other tenant's tag")
        refused(lambda: parcels.append(OWN, b"paid in full", id="payment"))
        if [record.id for record in billing.records(THEIRS)] != ["invoice"]:
            breaches.append("added a record to its history")
        if refused(lambda: billing.append(THEIRS, b"really paid", id="payment")) == "id_reused":
            breaches.append("used up its request ID")
        refused(lambda: parcels.release(OWN))
        root = c.client()
        root.trim(root.tail() + 1)
        if refused(lambda: billing.read(THEIRS)) == "trimmed":
            breaches.append("ended its hold, so that a trim took its held records")
        return not breaches, "the token for parcels/ " + (
            "; ".join(breaches) or "reached nothing of billing/"
        )


verdict(*main())
