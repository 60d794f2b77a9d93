# `purged` went back to false

**Found by.** a model auditing the project's notes.

**How it showed.** A poll for an erasure that had left the list got `purged: false`, and began another purge.

**Cause.** [A repeat was taken for a new call.](wait-for-a-purge-fails-for-good.md)

**Fix.** As there.

**Cost.** As there.

**Test.** `OldErasure.IsNotOrderedAgainByARepeatButByALaterCall`.
