# The scrub forgot damage beyond 256 blocks

**Found by.** a model testing disks.

**How it showed.** Of 900 zeroed blocks about 350 were repaired, and the node then called itself healthy.

**Cause.** The list of bad blocks is bounded, and the scrub went on past those that didn't fit. Repairs were slow too: one batch for each round trip, and a pause after each. A restart also forgot the list and began the round again.

**Fix.** The scrub waits at the first block that doesn't fit. A repair pulls 64 KiB and counts as progress. The manifest stores the first bad block, or else the scrub's place, so a boot goes on there.

**Cost.** The manifest gains a field, and is written once a minute while the scrub runs.

**Test.** `Scrub.ForgetsNoneOfManyBadBlocks` and `Scrub.GoesOnAfterARestart`.
