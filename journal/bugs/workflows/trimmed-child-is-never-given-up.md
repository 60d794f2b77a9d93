# A child that was released and trimmed was never given up

**Found by:** a model testing workflows.

**How it showed:** An operator released a waiting child, and a trim took it. It stayed listed, and its parent waited for ever.

**Cause:** A dispatcher learned of a loss only from an erasure, a tombstone or a call. A release and a trim make no note, and the child refused
signals, so it was never called.

**Fix:** The answer that lists erasures also has the trim point. When that has moved, the dispatcher checks each workflow that started below it, by
reading its start or else its history. One that is gone is given up as an erased one is. Refusing `release` wouldn't have covered releasing appends
and `release --before`.

**Cost:** While trims go on, up to about 100 small reads a second for each dispatcher: it checks one workflow at a time, and rests four times as long
as it has worked. So with a million old workflows a loss may take hours to be noticed (reasoned). `ErasedTags` has one more field.

**Test:** `Forgetting.AWaitingChildThatWasReleasedAndTrimmedIsGivenUpAndOthersWaitOn` in tests/dispatcher/oversights_test.cc.
