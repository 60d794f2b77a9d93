# An open connection hid a restore from a client

**Found by:** a model testing the clients.

**How it showed:** A client's first engine was cut off from before a backup until after its restore. The client had appended through its second. After
the healing, the first engine gave it another record under that number, and no `restored`.

**Cause:** A client shows its mark when it connects. The engine judged the new incarnation by that old mark, and the client then took the new
incarnation for its own.

**Fix:** The engine [halts when it meets a restore](paused-engine-erases-the-restored-history.md), so the client connects again and shows its present
mark. Copies of the folders that are put back leave no sign of a restore. So a client also connects again if an engine names a new incarnation, and the
mark has risen since it showed it there.

**Cost:** As there. When all the sequencers start again, clients reconnect, and their appends in flight are sent again.

**Test:** tests/backup/survivors_test.cc, and `test_an_open_connection_is_not_believed_about_a_new_incarnation` in tests/sdk/test_late_calls.py.
