# Open: different bad blocks in open segments stop a shard

**Found by:** a model acting as a tester. This is its report.

docs/known-issues.md. Each of three replicas has one bad block, each in another record, and all wait for each other. Cause: `SegmentFile::scan` ends at the first bad block, and `Recovery::check_end` then leads to a `Standstill`, which answers no peer. Suggested fix: open such a log read-only, so that peers can fetch its sound blocks.

**State:** No fix has been built yet.

**Test:** The case of this name, which is expected to fail.
