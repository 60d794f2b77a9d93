# Paging by hand ended as if complete when the tag was forgotten

**Found by.** a model checking a record of random calls against the promises.

**How it showed.** A program passed a page's `next` and `upto` to the SDK's `read`, and `trim --forget` ran in between. It took 3 of 10 records for all.

**Cause.** [The check](../records/paged-read-ends-early.md) was only in the clients' iterators and in the HTTP server.

**Fix.** Every client sends a read that may be a later page of a tag's snapshot as [a follower's](../lifetime/follower-skips-a-forgotten-stretch.md), and the shard judges it if it is empty. The HTTP server gets that from the C++ client, so its own rule and second read are gone. The iterators' later pages stay plain reads, since they can tell exactly.

**Cost.** Such a read needs servers of this release, and [may be stopped in vain](../lifetime/old-forgetting-stops-a-reader.md) long after a forgetting.

**Test.** `test_nor_does_it_when_a_program_pages_by_hand` in `tests/sdk/test_long_reads.py`, and for C++ `test_nor_does_a_forgotten_tag_look_complete_over_http`.
