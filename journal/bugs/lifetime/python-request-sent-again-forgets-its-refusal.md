# A built request forgot that a trimmed record had its ID

**Found by.** A model that read [the fix for slow refusals](../records/slow-answers-refuse-a-new-append.md).

**Promise.** A request keeps its ID and the date of its first call, so it is safe to send again.

**How it showed.** A repeat was refused because a trim had taken its record during the call. The program sent the same `Request` again. If the shard had dropped the trimmed IDs by then, it said only that the call was too old, and the client began again with a new date. That made a second record.
This was shown with a proxy that gave the shard's second answer. The tester's real shard still knew the ID after 35 s.

**Cause.** Python kept that knowledge for one call, and only after a slow refusal. The other clients have no request that outlives its call.

**Fix.** The request keeps it, after any refusal that shows it.

**Cost.** None.

**Test.** `test_nor_does_a_built_request_that_was_refused_and_is_sent_again_then` in `tests/sdk/test_dates.py`, which fails without the fix.
