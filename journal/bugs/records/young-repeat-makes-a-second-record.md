# A repeat that was 0.8 s late made a second record

**Found by.** a model checking a record of random calls against the promises.

**How it showed.** A record was only in the held file. While its repeat was on its way, an append released the tag, a trim passed that, and the shard copied forward. The repeat was acknowledged as new.

**Cause.** The pass was for a trim of 15 s before, but went by the newest, and dropped the IDs of the hold that this had just ended. The shard answered that it couldn't tell, and the client began again.

**Fix.** [Those IDs now get the trim's grace](young-append-is-called-too-old.md).

**Cost.** As there.

**Test.** `ReleasedIds.IdsOutlastAPassThatComesRightAfterTheReleasingRecordsTrim` in `tests/sim/stories/released_ids_test.cc`, and the case of this name.
