# Every replica read its log for a removal

**Found by.** a model that traced moves on full hosts, and wrote the fix.

**How it showed.** In a move without load, the old nodes read 3,068 MB back. Under load, jobs read about nine bytes for each that was pulled.

**Cause.** The leader means to ask only the newest replica to read its copy back. But one that hadn't answered yet counted as stuck, so it asked all, and again after each removal.

**Fix.** A replica counts as reading from when it is asked. The pacing that those many readings needed is deleted. The old nodes now read 4 MB of 1,438, and under load jobs read four to five bytes for each, passes included (measured on a busy machine).

**Cost.** A replica that never answers delays a removal by a second.

**Test.** `LastSoundCopyInAMove.NeedsOnlyOneReader`.
