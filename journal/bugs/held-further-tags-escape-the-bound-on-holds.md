# Open: held further tags escape the bound on holds

**Found by:** a model acting as a tester. This is its report.

once held records take half of a loop's space, new holds fail with `disk_full`.

Eight held tags get 48 MiB as further tags, on loops of 64 MiB. `held` lists all 48 MiB, and a new hold is still accepted. With the same bytes under home tags, it is refused.

Cause: only `ReplicaLog::settle_postings` calls `sample_for_holds`. Links get their postings in `OpenLinks::close`, so `HeldEstimate` misses them until a trim has them copied.

Suggested fix: sample a link's postings when it is closed.

**State:** No fix has been built yet.

**Test:** The case of this name, which is expected to fail.
