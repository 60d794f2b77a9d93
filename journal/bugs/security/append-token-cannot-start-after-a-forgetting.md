# After a forgetting, a token that may only append can't start a signalled workflow

**Found by:** The model that fixed [the general case](append-token-cannot-start-after-an-early-signal.md), as the limit of its fix.

**How it shows:** The start is refused as `forbidden`, and nothing is lost.

**Cause:** Once storage has dropped what it knew of forgotten tags, it refuses every append with an older date.

**Fix:** The shard refuses a start, which is a batch of `input` and `workflow/start`, as `ended` if its tag has lost a record. That is what the clients read for, so the start needs no old date.
A repeated start of a workflow whose first round is trimmed now gives false for such a token too, and no longer `forbidden`.

**Cost:** One lookup of the tag's marker for each start, which its hold has just loaded (reasoned). An earlier release's servers lack the rule, so they must be upgraded before the SDKs, as the changelog says.

**Test:** The case of this name, `Requests.AStartThatMayNotReadFollowsAnEarlySignalButNoTrimmedInput`, and `tests/sdk/cases/workflow_starts.json`.
