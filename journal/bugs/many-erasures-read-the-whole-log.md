# Open: many erasures read the whole log

**Found by:** a model acting as a tester. This is its report.

docs/lifetime.md: a purge "rewrites only the files that have the data, and reads under 1% of the log to find them", and "One purge serves all the erasures that are waiting."
Erasing 2,000 tags, whose records lay together at the log's end, read 89 and 94 MB of a log of 109 MB. One tag read 1 MB.
Cause: `may_have_any` asks a segment's filter about each waiting erasure, and each has a false match in a thousand. The journal says so, but the manual doesn't. By reading, every purge also rewrites all held files (`HeldDisk::mark_all_stale`), whether or not they have the data.
Suggested fix: confirm a match against a sorted list of the segment's keys, and give held files a filter of home tags. Or correct the manual.

**State:** No fix has been built yet.

**Test:** The case of this name, which is expected to fail.
