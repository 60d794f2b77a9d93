# Each repeated `put` read every taken dead letter

**Found by.** A model acting as a tester.

**How it showed.** An operator had looked at 100 dead letters. Repeating an import of 2,000 jobs then failed nine in ten of them, and took the engine to 1.7 GiB.

**Cause.** A repeat may be meant to put a letter back, and only a letter's data has its job's ID. Each call searched by itself. The job's number would lead to the letter, but it is unknown once the item is trimmed.

**Fix.** One object for each queue and thread reads each taken letter once, and keeps its job's ID until ten seconds after the last repeat. A call reads only its own job's letter.

**Test.** `ObjectLosses.RepeatedPutsReadEachTakenLetterOnce`.
