# After a forgetting, a token that may only append can't start a signalled workflow (open)

**Found by:** The model that fixed [the general case](append-token-cannot-start-after-an-early-signal.md), as the limit of its fix.

**How it shows:** The start is refused as `forbidden`, and nothing is lost.

**Cause:** Once storage has dropped what it knew of forgotten tags, it refuses every append with an older date.

**Not fixed:** A later date would let a second input into a live workflow whose first round is trimmed. A cure needs a new condition in the shards: that the tag has lost no record.

**Cost:** None, since nothing was changed.

**Test:** The case of this name, which is expected to fail.
