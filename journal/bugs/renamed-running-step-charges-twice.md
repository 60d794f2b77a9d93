# A step that is renamed while it runs is made twice (open)

**Found by.** The property test of changed code, before the previous release. The manual has warned of it since, and the case now shows it on real processes, in all three SDKs.

**Promise.** Changed code that doesn't fit a workflow stops before any new effect.

**How it shows.** A slow charge outlasts its call, and the next call reaches code in which the step has another name. That has another key, so the bank books both.

**Cause.** A step leaves no record until it has an outcome, so the new code fits the history.

**Not fixed.** A record before each step would show it. [That was built for patched steps, and undone](patched-step-lands-after-old-codes-refund.md): a step that hangs looks like one that has failed, so
such a record also halts every workflow whose faulty step a deploy takes out. A key that leaves the name out would change the keys of unfinished workflows.

**Cost.** None, since nothing was changed.

**Test.** The case of this name, which is expected to fail.
