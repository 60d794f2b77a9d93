# A restore has an erasure, but not the append before it

**Found by:** A model that tried to break [the fix for half-restored erasures](erasure-during-a-backup-is-half-restored.md), 3df857b4.

**Promise:** A backup is a consistent copy.

**How it shows:** While a backup runs, a program appends a person's new address, and erases the tag up to the old one. The restored tag has neither, which the cluster never showed.
Or a child workflow ends, its parent takes the result, and the child is erased. The restored parent still awaits that child, gets a `TerminalError`, and takes its branch for a failure (run).
Only data that somebody erased is missing, and only appends that came after the backup began.

**Cause:** `restored_state` orders the erasures past the cut, and the backup has none of the appends between the cut and them.
The release before, a4a6fed, restores neither address too if it had yet to copy the old one. If the folder had it already, that release restores the old address, and the parent goes on with its child (all run).
So the fix widened this from some erasures during a backup to all.

**Fix:** A backup whose second fence shows new erasures and appends takes that fence as its cut, copies up to it, and fences again. It goes on while each move is shorter than the one before, so it ends.
The pieces aren't redacted again, since a restored cluster purges what its metalog lists. Only if the later cut no longer lists such an erasure do they get another pass. [Steady erasures](restore-under-steady-erasures-lacks-an-append.md) remain.

**Cost:** A backup that an erasure overtakes also copies what was appended meanwhile (reasoned).

**What held**, on real processes:
- 33 rounds of backing up, restoring, and backing up into the same folder, under steady erasures with old and new `upto`, killed nodes, killed backups, holds and trims. The restored tombstones were always those of a prefix of the erasures,
  every reader agreed, later appends kept their data, and after `erase --wait` no disk had erased data.
- 250,000 erasures during one backup, which made a manifest of 12 MB.
- Folders of a4a6fed, restored and continued.
- Erased workflows were released after the restore.

**Test:** The case of this name, and the stories `IsRestoredWithTheAppendsBeforeIt` and `LeavesNoDataBehindALaterCutThatNoLongerListsIt`, which fail without the fix.
