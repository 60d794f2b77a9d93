# A workflow's value of 1 MiB is refused

**Found by** a model testing limits. **It is still open.**

**How it shows.** An input or a signal of exactly 1 MiB of JSON is refused as `too_large`. A step with such a result and no `attempts` is called again and again. 200 bytes less work.

**Cause.** The value is wrapped in an object with further fields, and a record's own limit is 1 MiB.

**Fix.** None yet. The manual now states the real limit, and [such a step counts against its `attempts`](unrecordable-outcome-ignores-attempts.md). Allowing the full size needs a larger limit for every record, which wasn't tried.

**Test.** The case of this name, which is expected to fail.
