# A damaged old object went unnoticed

**Found by:** A model acting as tester, on the real programs.

**How it showed:** Bytes flipped in an object that every restore needed, and `status --check` went on passing.

**Cause:** Each stream read one random object every five minutes, of up to 100,000.

**Fix:** It reads them in turn, from the newest back, so that a round takes half of `keep`. It pauses for ten intervals after each 16 MiB. A round in half an hour, as the case's first lines suggest for the defaults, would take 48 reads for each object that is written (computed).

**Cost:** By default the backup is read twice a day, at up to 1.6 MiB a second for each stream. Damage can still go unnoticed for twelve hours, and longer in a stream of over 70 GB or one whose node restarts.

**Test:** `OfAnyAge/DamagedObject.IsFoundWithinHalfOfTheBackupsKeep/*`, and the case of this name.
