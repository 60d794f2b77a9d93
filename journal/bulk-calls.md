# What a bulk call reaches

**Problem.** `cancel_all` and `retry_all` judged each workflow when the request arrived. So a delayed attempt, or a dialog that had stood open, cancelled workflows that nobody had seen. A repeat named only what was left, and one bad row stopped every attempt.

**Rule.** A call acts on a workflow only if it matches both at `upto` and now. Idle times count up to the first record after `upto`. Only a workflow that has changed since is read twice.

**Naming what an earlier attempt has reached.** A cancelled workflow soon leaves the tables, so the engine also reads the notes since `upto`. It names a workflow that matched then, and has been cancelled since, by anyone. An ID in each cancel would tell callers apart, but needs a new field and a client that sends one, and an earlier cancel already counts as a success. The engine reads at most 64 pages of a partition's notes for each request, and remembers a million workflows. Past that a repeat may name too few.

**Rows that fail for good** are counted in the cursor, and the error follows the last page. A list of failures in the answer was rejected, since the released SDKs would have ignored it and reported success.

**The console also sends the IDs that it has counted.** A date isn't enough there: a workflow may match at the date, not at the count, and again at the click. And in a log without new records, a date says nothing about the time. That last gap stays for a delayed call with `idle_for`, if its other attempt cancelled nothing and nothing else was appended.
