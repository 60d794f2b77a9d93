# A paged read ended as if complete when its tag was forgotten

**Found by.** a model testing the clients.

**How it showed.** `trim --forget` ran between two pages. Of 30 records, the readers got 3 to 12, and then a normal end.

**Cause.** A forgotten tag has no marker, so its next page is empty and final, as an unused tag's is.

**Fix.** Only the reader knows that it goes on from a page with `more`. Going forward that is exact, so the clients take an empty page after it for `trimmed`. Going backward it isn't, so they look whether the last record that they gave is still there. A follower now finishes a snapshot before it waits again. [One that had caught up](../lifetime/follower-skips-a-forgotten-stretch.md) was still not covered.

An HTTP request doesn't say that it goes on. So an empty page that could be a later one is `trimmed` if a forgetting since its snapshot covers its position, and the tag has neither a record nor a marker up to there. [The shard has since taken that decision over](../lifetime/http-page-of-an-unused-tag-is-trimmed.md).

**Cost.** One more read if a backward read ends exactly at a page's end. Over HTTP, an empty page with `upto` and a position takes a fence, and one of an unused tag can be `trimmed` too, if its snapshot is no newer than the last forgetting. A program that pages by hand with an SDK's `read` must check for itself.

**Tried in vain.** The HTTP rule in the engine, for all clients, was dropped on paper. It would refuse reads that the SDKs can tell to be right, such as a workflow's search for its checkpoint.

**Test.** `test_a_tag_that_is_forgotten_between_two_pages_does_not_look_complete` in `tests/sdk/test_long_reads.py`, and its neighbours.
