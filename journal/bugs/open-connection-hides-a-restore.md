# An open connection hid a restore from a client

**Found by:** a model testing the clients.

**How it showed:** A client's first engine was cut off from before a backup until after its restore. The client had appended through its second. After
the healing, the first engine gave it another record under that number, and no `restored`.

**Cause:** A client shows its mark when it connects. The engine judged the new incarnation by that old mark, and the client then took the new
incarnation for its own.

**Fix:** The engine [halts when it meets a restore](paused-engine-erases-the-restored-history.md), so the client connects again and shows its present
mark.

**Cost:** As there.

**Test:** tests/backup/survivors_test.cc.
