# An undated `put-many` reported a fault that never was

**Found by.** A model acting as a tester.

**How it showed.** With one new job and one that was done and trimmed, the answer was 503, "a fault interrupted the request", and named no job.

**Cause.** Any `trimmed` with the outcome `unknown` was taken for a resend. But that was the whole call's outcome, since another job had been put.

**Fix.** The rule is applied to each append, before the call's answer is made.

**Cost.** None.

**Test.** The case itself.
