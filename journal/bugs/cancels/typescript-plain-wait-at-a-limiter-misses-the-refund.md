# A plain wait at a limiter misses its refund

**Found by:** A model acting as tester. It is open.

**How it showed:** Of three charges whose waits queued at p-limit, one was refunded after a cancel. Every run then failed, and named the wait.

**Why it is open:** The limiter's next wait and a handler's wait for a returned parcel both begin in the turn in which the error is given, from reactions to the same rejected promise. Giving the error to such waits once the function has ended was tried. The case then passed, but such a handler skipped its refund in silence. Today it refunds when its signal comes. `cancellable: true` says which is meant.

A second model checked this, and tried giving the error on trial: it stood only if the branch then began a step, and otherwise the round was replayed without it. The case passed. But a handler that waits, refunds, and frees a dock in `finally` begins a step too, and it ended without its refund. Today's failure at least names the wait.

**Test:** The case of this name, which is expected to fail.
