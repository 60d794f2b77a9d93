# An HTTP page of an unused tag was `trimmed`

**Found by.** a model reviewing the fix for paged reads.

**How it showed.** After other tags were forgotten, a read of an unused tag with `after` and `upto` got 410.

**Cause.** [That fix](../records/paged-read-ends-early.md) judged an empty page by the newest forgetting alone, and didn't ask whether the tag had lost anything.

**Fix.** The shard judges such a page [as a follower's](follower-skips-a-forgotten-stretch.md). That is exact while the forgotten tags' markers are still in the index. [What is left after that](old-forgetting-stops-a-reader.md) can't be helped.

**Cost.** None: an empty page no longer takes a fence (reasoned).

**Since then.** [A simpler rule](../../readers-and-forgetting.md) gives that answer on purpose, and the case `forgotten-and-unused-tags-read-alike` has replaced this one.
