# A repeated move said that it had moved nothing

**Found by.** A model acting as a tester.

**How it showed.** When the answer to `move_all(to="42", version="41")` was lost, all five workflows were moved, and the call returned `[]`.

**Cause.** The repeat's filter by version dropped them from the tables' candidates. A retry and a cancel look through the notes since the call's date for what an earlier attempt has reached, and a move didn't.

**Fix.** A move does that too. Such a workflow is judged as of the call's date, is named if it has the wanted version, and is never moved again.

**Cost.** Each page of a move reads the notes since its date, as a retry's does.

**Test.** `RepeatedMove.NamesWhatItsEarlierAttemptHasMoved`.
