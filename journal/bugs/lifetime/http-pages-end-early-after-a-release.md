# HTTP pages ended as if complete when a release forgot their tag

**Found by.** a model checking a record of random calls against the promises.

**How it showed.** A held tag's records lay below an earlier `trim --forget`. It was released between two pages, and the reader took 3 of 10 records for all.

**Cause.** [The rule for HTTP](../records/paged-read-ends-early.md) counted only forgettings after the snapshot. A release without a record lets an older one take a tag later.

**Fix.** [The shard now decides](http-page-of-an-unused-tag-is-trimmed.md), and passes over an older forgetting only if the tag has had no such release since.

**Cost.** As there.

**Test.** `Followers.AreStoppedByAReleaseThatLetsAnOldForgettingTakeTheirTag`, and the case of this name.
