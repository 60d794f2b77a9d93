# Open: trim frees nothing without inodes

**Found by:** a model acting as a tester. This is its report.

docs/monitoring.md: after `disk_full`, "Appends resume by themselves once you" trim.

Another program's small files take the last inodes of the storage nodes' ext4 disks. Appends fail with `disk_full` and "trim the log or add storage". A trim of the whole log is accepted, but frees nothing, and 40 s later appends still fail. The log says "the index can't write a file, and keeps trying". If the last bytes are taken instead, the trim works.

Cause: segments are released only after a checkpoint, whose flush must create an `index-N` (`RunSet::start_flush`). `Ballast::release` only cuts its file to zero, so it gives no inode back.

Suggested fix: let the ballast also keep a few empty files, and remove those on release.

Elsewhere: a first held file, `replace_small_file` and a purge's copy need an inode too.

**State:** No fix has been built yet.

**Test:** The case of this name, which is expected to fail.
