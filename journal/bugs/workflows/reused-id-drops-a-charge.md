# A reused ID drops a charge

**Found by:** A model acting as tester.

**How it showed:** Two orders had one ID and no `key=`, with a forgetting in between. The bank took the second charge for a repeat.

**Why it stayed open in 0.5.0:** Take a backup B. In one future an order runs and is forgotten, which gives the state S. In another, other work is forgotten, and gives the same S. In the first, an order that starts in S needs other keys than one that starts in B. In the second, an order starts in S, B is restored, and the order is started again, which needs the same keys. No rule does both (reasoned). Only the caller knows, and says so with `key=`.

A second model checked this. The argument leaves out that the two orders have different inputs, so it tried a digest of the input as the default key. The case passed. But an order whose input has a time in it was charged twice when it was started again after a restore, as the manual says to. And two orders with the same input would still share their keys. Refusing the second start needs the same knowledge as giving it other keys.

A third attempt took the trim point as the default key, which differs after any forgetting and doesn't depend on the input. The case passed. But an order whose start was repeated after the forgetting was charged twice, where today its keys prevent that.

**Fix.** See [chosen-ids](../../chosen-ids.md).

**Test:** The case of this name.
