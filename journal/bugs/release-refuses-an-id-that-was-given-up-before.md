# A record that releases a tag refuses an ID that was given up and freed before (open)

**Found by** a model that tried to break the fixes of holds. It compared random holds, releases, trims and late appends on 40 tags with a model of its own.

**Promise.** Late appends: an append fails only "if a record with its ID existed at any time during the call". A given-up ID is free after the next trim, and two had come before this call began.

**How it showed.** 410 `trimmed`, "appended before", with no `retry`, for a free ID (5 of 5 runs). It takes an append that releases the tag, and that record's trim, during the call. No record is lost or doubled.
The random runs refused 16 of about 800 late appends with freed IDs in this way. Some of those tags had an earlier hold in place of a give-up, and weren't reduced to a case.

**Cause** (by reading). `Holds::add_events` applies give-ups after releases. So `Hold::on_trimmed_release` takes all IDs from the floor that the hold had before its give-up.
If a pass has stored the release, it takes all from `copied_from`, which may explain the other refusals. The refusals end once a pass has stored the raised floor.

**Previous release.** a4a6fed appends (1 of 1). The rule came with cb7cd47.

**Fix.** None has been tried. The release could begin at the floor of the give-ups that came before it, whose own takings cover the rest. A mistake there would let a repeat land, which is worse.

**Cost.** None, since nothing was changed.

**Test.** The case of this name, which is expected to fail.
