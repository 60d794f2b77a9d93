# A follower of a quiet prefix ended with `trimmed` when its engine restarted

**Found by.** a model following the manual as a new user.

**How it showed.** Other tags got records, the log was trimmed, and 3 s later the follower's engine was restarted. The follower failed, though it had missed nothing.

**Cause.** A waiting scan moves on only inside its engine. The client heard of that every 30 s, and began again from its old position.

**Fix.** Followers of a prefix or a share wait for 1 s at a time, so their position is never older than that.

**Cost.** A fence each second for such a follower while it is idle (reasoned). One that loses its engine within a second of a trim up to the tail still fails, as any reader does that a trim has overtaken. HTTP callers choose their own `wait`.

**Tried in vain.** Having the engine end the wait at a trim would make `read(wait=)` return early with nothing, and wouldn't help if the engine were killed first.

**Test.** `test_a_follower_of_a_prefix_learns_how_far_it_has_got` in `tests/sdk/test_long_reads.py`.
