# A scrub that hangs in opening its segment goes unseen

**Found by:** A model that tried to break [the later watch on a scrub](queued-scrub-passes-for-a-hung-disk.md).

**Promise:** A storage node whose reads hang counts as unhealthy.

**How it shows:** On a primary, `openat` of an old segment was held up for 100 s. The scrub came to it, and `status --check` still succeeded 20 s later. With the segment's reads held up instead, it failed. By reading, the log seals and sweeps nothing meanwhile, since it runs one such job at a time.

**Cause:** 57ffac52. `start_reading` (src/server/storage/log/maintenance.cc) marks its job as begun only once `start_on` has opened the file.

**Earlier code:** A build without that change passes. a4a6fed watches no reads.

**Fix.** The job is marked as begun before it opens the file.

**Cost.** None.

**Test.** The case of this name, which failed before.
