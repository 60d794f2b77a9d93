# Open: full btrfs disk never boots

**Found by:** a model acting as a tester. This is its report.

docs/monitoring.md: "reads and trims still work", and a trim "works even if another program has taken the disk's last bytes". docs/lifetime.md recommends Btrfs and ZFS.

Another program fills the storage nodes' Btrfs disks, and the nodes are restarted. No loop boots: "starting again: can't write manifest-a: No space left on device", every 5 s. Reads fail, a trim frees nothing, and `/healthz` says only "starting". On ext4, and on Btrfs without the restart, all works.

Cause: `load_manifest` writes the manifest again, and takes an overwrite to need no room. The ballast is released only by a loop that has booted.

Suggested fix: release the ballast when a boot meets ENOSPC, and put these writes off until the log stops being read-only.

Elsewhere: `SegmentFile::harden`, `FoundDrafts::harden` and `write_draft` in `OldTail::cut` assume the same.

**State:** No fix has been built yet.

**Test:** The case of this name, which is expected to fail.
