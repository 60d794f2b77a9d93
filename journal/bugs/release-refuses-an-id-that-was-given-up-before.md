# A record that releases a tag refuses an ID that was given up and freed before (open)

**Found by** a model that tried to break the fixes of holds. It compared random holds, releases, trims and late appends on 40 tags with a model of its own.

**Promise.** Late appends: an append fails only "if a record with its ID existed at any time during the call". A given-up ID is free after the next trim, and two had come before this call began.

**How it showed.** 410 `trimmed`, "appended before", with no `retry`, for a free ID (5 of 5 runs). It takes an append that releases the tag, and that record's trim, during the call. No record is lost or doubled.
The random runs refused 16 of about 800 late appends with freed IDs in this way. Some of those tags had an earlier hold in place of a give-up, and weren't reduced to a case.

A model that checked a record of calls at 71be746c saw one more of that kind in 24 runs. The tag's hold had ended 17 s before, and the ID's record came just after that, and was trimmed and forgotten.
A storage node was drained 4 s before the call. Just before it came a give-up, a releasing record and a release, and during it a hold and that record's trim.
Two scripts took such steps on 176 tags each, at ages of up to about 25 s and without the drain, and got no refusal.

**Cause** (by reading). `Holds::add_events` applies give-ups after releases. So `Hold::on_trimmed_release` takes all IDs from the floor that the hold had before its give-up.
If a pass has stored the release, it takes all from `copied_from`, which may explain the other refusals. The refusals end once a pass has stored the raised floor.

**Previous release.** a4a6fed appends (1 of 1). The rule came with cb7cd47.

**Fix.** One was tried, and isn't in the product. Just before `on_trimmed_release`, `Holds::add_events` applied each give-up whose value is at most the release's number.
Each give-up has a `Taking` of its own from the floor before it, so calls that may have found those records stay refused.
The bound matters (by reasoning): a later hold's give-up would raise the earlier hold's floor past records that its own `Taking` doesn't cover, and a repeat would land.

The case then passed (5 of 5), as did its control. Four random runs of 45 to 60 s on real processes, two with kills or wipes, found no double.
It was left out because the stories and 2,000 simulator seeds hadn't finished in time. A mistake here would let a repeat land, which is worse than a refusal.

It is also incomplete. One of those runs still refused two freed IDs to calls dated 19118, after these steps on one tag. This wasn't reduced to a case.

1. A hold at 3510, records at 11036 and 12539, two releases up to 12550, and a trim to 14925.
2. A hold at 17563, give-ups before 12539 and 17563, a release up to 14925, and a releasing record at 23089.
3. Trims to 19118 and 25833, a hold at 31636, and trims to 30601 and 33141. Then the IDs of 3510 and 11036 were refused.

**Cost.** None, since nothing was changed.

**Test.** The case of this name, which is expected to fail.
