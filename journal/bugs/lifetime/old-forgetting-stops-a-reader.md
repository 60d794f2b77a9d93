# An old forgetting stops a reader that has missed nothing (by design)

**Found by.** the model that fixed [followers](follower-skips-a-forgotten-stretch.md), as what that fix leaves.

**How it showed.** 32 s after other tags were forgotten, an HTTP read of an unused tag from a position below that gets `trimmed`. So does a follower that starts from such a position, such as its last record's.

**Cause.** Forgetting exists to drop a tag's last trace. Once the markers are gone, the cluster is in the same state whether or not the tag had records past the position, and the request is the same too. One of the two readers must get the wrong answer.

**Fix.** None is possible without keeping the markers. Both get `trimmed`, since a reader can go on after that, and would never learn of a gap. The later pages of the clients' iterators are exact, since those know of the page before.

Nor does a summary of the markers help. Exact answers would tell, for each of n tags, whether it was used. There are 2ⁿ such histories, so the cluster would have to keep a bit or more for each forgotten tag, for ever. That is the growth which forgetting exists to end.

**Cost.** None.

**Tried in vain**, on paper. A parameter by which an HTTP pager says that it goes on would make its pages exact, but a caller who leaves it out would get a history that only looks complete. It would not help a follower, which doesn't know what it has missed.

**Test.** The case `forgotten-and-unused-tags-read-alike`. That answer is now [the contract](../../readers-and-forgetting.md). The case of this name shows the bug itself, and is expected to fail.
