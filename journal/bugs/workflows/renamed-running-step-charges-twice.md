# A step that is renamed while it runs is made twice

This was open in 0.3.0, as described here. [The rules that replaced the guessing](../../cancels-and-claims.md) ended it.

**Found by.** The property test of changed code, before the previous release. The manual has warned of it since, and the case now shows it on real processes, in all three SDKs.

**Promise.** Changed code that doesn't fit a workflow stops before any new effect.

**How it shows.** A slow charge outlasts its call, and the next call reaches code in which the step has another name. That has another key, so the bank books both.

**Cause.** A step leaves no record until it has an outcome, so the new code fits the history.

**Not fixed.** A record before each step would show it. [That was built for patched steps, and undone](../cancels/patched-step-lands-after-old-codes-refund.md): a step that hangs looks like one that has failed, so
such a record also halts every workflow whose faulty step a deploy takes out. A key that leaves the name out would change the keys of unfinished workflows.

**Built for all steps, and not kept.** The Python SDK appended `calling/NONCE` with the step's name before each call, and `threw/NONCE` after one that failed. Code that didn't reach a step with an open call stopped with `HistoryMismatch`.
Rounds with a patch were left out. On real processes the case then passed with both Python clients, and so did the two cases that undid the earlier attempt. But this went wrong, and is right today:

1. A deploy adds a step `mail` after the last record, `charge`, as the manual allows without a patch. `mail` hangs, and its process is killed.
2. The deploy is rolled back, and the order is cancelled.
3. Old code stops at every run, since it has no `mail`. The charge is never refunded.

The history is that of a rename: one open call, and code that begins another step in its place. So no rule on it can stop the one and let the other go on. It would also have doubled a step's appends.

**Cost.** None, since nothing was changed.

**Test.** The case of this name.
