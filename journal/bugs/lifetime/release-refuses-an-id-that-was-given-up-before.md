# A record that released a tag refused an ID that was given up and freed before

**Found by** a model that tried to break the fixes of holds. It compared random holds, releases, trims and late appends on 40 tags with a model of its own.

**Promise.** Late appends: an append fails only "if a record with its ID existed at any time during the call". A given-up ID is free after the next trim, and two had come before this call began.

**How it showed.** 410 `trimmed`, "appended before", with no `retry`, for a free ID (5 of 5 runs). It took an append that released the tag, and that record's trim, during the call. No record was lost or doubled.
The random runs refused 16 of about 800 late appends with freed IDs in this way. Some of those tags had an earlier hold in place of a give-up.

A model that checked a record of calls at 71be746c saw one more such refusal in 24 runs, on a tag whose hold had ended 17 s before. Two scripts didn't repeat it, and its cause isn't proven.

**Cause.** The trim of a releasing record counts as a `Taking` of all IDs from some record on, and that record was too early in two ways.

1. `Holds::add_events` applies give-ups after releases, so the `Taking` began at the floor that the hold had before its give-ups.
2. Once a pass has stored the release, its hold's floor is gone. The `Taking` then began at the held file's first ID, which may be an earlier hold's.

**Previous release.** a4a6fed appends (1 of 1). The rule came with cb7cd47.

**Fix.** `ReleaseReach` in `holds.cc` finds a later beginning in the tag's recent changes. Each record that it leaves out has the `Taking` of what really took it, so calls that may have found that record stay refused.

| the release took nothing below | but not if | or else a repeat lands in |
| --- | --- | --- |
| a give-up's value | that lies above the floor of the next hold, and this began anew. Such a give-up's `Taking` may begin above what the release took. | `TakesItsIdsThoughALaterHoldGivesUpMore` |
| the floor of a hold that follows a release | that floor hasn't passed the release, so the hold only prolongs | `TakesAllIdsOfAHoldThatWasProlonged` |
| itself, if it follows another release with no hold between | | |

An end below the copied forward point doesn't count as a release here. A rebuilt replica may file it again without the hold that undid it, and a repeat then lands in `AnEndThatWasUndoneFreesNoIdOnARebuiltReplica`.

**Tried in vain.**

- The first patch applied only the give-ups up to the release's number, to the hold's floor. It missed those that come while the release awaits its trim, and every stored release.
- On paper, `StoredHold::began_by` names the hold that set the floor. But the previous format lacks it and gives the newest hold in its place, which may only prolong.

**Checked** in the simulator, by a throwaway story that asked about random IDs at random dates after random holds, releases, trims, waits, restarts and rebuilds. In 1,000 seeds, 7,557 of 747,324 free IDs were refused as appended before
without the fix, and 634 with it. In those and 2,000 more seeds, none of 567,526 repeats was admitted. Without either of the table's conditions, 300 seeds admitted 136 and 1,821. They didn't notice the rule for old ends.

**What is left.** The remaining refusals that were read come from [a give-up after a release](give-up-after-a-release-frees-no-id.md), or from [an end that a trim had passed](stored-release-refuses-an-ended-holds-id.md).
Those on tags that had seen [a restart](../operations/restart-refuses-a-given-up-id.md) weren't read.

**Cost.** A sort of a tag's recent give-ups, and a search for each trimmed release. With other fixes, it [cost a load with holds 5%](../../cost-of-correctness.md#the-last-fixes). No format changes. A repeat that outlasts its IDs' grace may now be told that it is too old, as it is on a tag with no later release.
That answer came 4,554 times in the 1,000 seeds, and 4,518 times before.
A client then begins the call again, so [the repeat can land](../operations/stalled-repeat-of-a-given-up-record-lands.md), as it already could on every other tag. The releasing record had only happened to keep the ID for one more pass.
The fix stays: the old answer told a new append, however short its delay, that it had been stored. A model that tried to break the fix sent 1.48M repeats within their IDs' grace, and none landed.

**Test.** The case of this name, and `AReleasingRecord.*` in `tests/sim/stories/released_ids_test.cc`, each with and without a pass. Those named `TakesNoId...` fail without the fix, three of them only with the pass.
`TakesNoIdOfAnEarlierHoldOnceItsOwnHasGivenRecordsUp` is the refusal that the first patch left in a random run. Each of the three conditions has a mutation.

**Later.** With [the window of request IDs](../../window-of-request-ids.md) such an ID may be refused, so this fix and its case are gone.
