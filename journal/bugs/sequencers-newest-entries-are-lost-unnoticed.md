# Open: sequencers newest entries are lost unnoticed

**Found by:** a model acting as a tester. This is its report.

The exception in docs/promises.md. Every node is killed within a second of eight appends, and the sequencers' folders go back to just before them. The cluster serves again without a word, and up to eight records have other numbers. With two seconds before the kill, the storage nodes halt. Cause: `Anchor::poll` saves once a second.

**State:** No fix has been built yet. [Another entry](../open-bugs-of-the-log.md) weighs the options.

**Test:** The case of this name, which is expected to fail.
