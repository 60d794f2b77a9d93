# An append that was told `not_applied` landed

**Found by:** `metalog-sim --seed 8096134` at 439eaaa, the only failure of 100,000 seeds.

**Promise:** `not_applied` means that the call never has an effect.

**How it showed:** An append with `hold` was refused as `trimmed`, with no doubt, and its record was in the log. It wasn't shown on real processes: the refusal has to cross a
failover within one round trip.

**Cause:** 3872255. A primary that has dropped a released tag's IDs answers `kHoldsLost`, which says that no copy of the append has made a record. The engine took that for
"and none will". But each replica drops those IDs at its own time. In the seed, a rebuilt replica was primary for 10 ms and refused. The engine had already sent a
copy to its successor, which still had the IDs, and admitted it.

**Fix:** The refusal keeps its doubt whenever the engine has sent another copy, as every other refusal by one primary does. It still lets the call begin again.

**Thought of, and not built:** Dropping the doubt when all copies went to one primary. A copy can outlive that primary's disk, so the proof would be long, and the gain is only a word in an error.

**Cost:** Such a refusal says `unknown` where it said `not_applied`, if the append was sent twice (reasoned).

**Test:** `Dates.ARefusalForLostHeldIdsKeepsItsDoubtWhileAnotherPrimaryHasACopy`, which failed before the fix. Its first form released the tag with an append, and passed
without the fix: the tag then has a trimmed record after the call's date, so the answer is `kTooOld`, which kept its doubt.
