# Open: busy tags old records cannot be erased

**Found by:** a model acting as a tester. This is its report.

(it erases "up to `--upto`") and C22 (no such limit is listed).

`erase --upto N` fails for good with `conflict`, "the call is too old", once the tag has more than 16,384 records after N. Nothing is trimmed or held, so this isn't `held-tags-old-records-cannot-be-erased`. The only way to remove the old data is to destroy all the later records.

Cause: `Boundaries::advance` takes the log's end as the boundary and lists every later record as spared, up to `kMaxSpared`.

Suggested fix: put the boundary just after the tag's last record up to `upto`, so that only records which were in flight beside it need sparing. That would mend the known case too.

Elsewhere, by reading: spared records count a third each toward the 100,000 listed erasures. So with one storage node down, about 19 such erasures make every further one fail with "100000 erasures wait".

**State:** No fix has been built yet. [Another entry](../open-bugs-of-the-log.md) weighs the options.

**Test:** The case of this name, which is expected to fail.
