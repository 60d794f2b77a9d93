# A repeated erasure was refused as too old

**Found by.** A model that ran [the tests under stalls](../../tests-under-stalls.md).

**How it showed.** A replica slept through an erasure, a trim and 20,000 more erasures, and then became the primary. A repeat of the first call got `conflict`.

**Cause.** A replica knows a repeat by [its index of erased tags](wait-for-a-purge-fails-for-good.md). One that was rebuilt or moved began with none.

**Fix.** Such a replica copies them from a peer, and its checkpoint says whether it has. That needs cluster version 2.
The copy isn't part of the copy of markers, since a replica of an untrimmed log makes none, and would lack the tags after a later trim.

**Cost.** A rebuild also moves 24 bytes for each erased tag. [A second fix](../backups/repeated-erasure-is-too-old-after-a-restore.md) covers the time until that is done, and backups.

**Test.** `OldErasure.IsStillToldAsPurgedAfterEveryReplicaWasRebuilt`.
