# Removed files go unnoticed

**Found by.** a model acting as a tester.

**How it showed.** `index-N`, `drafts` or `metalog-N` was removed under a running node. It went on using the open file, which no boot would find.

**Cause.** Only segments were looked for by name.

**Fix.** Each is now found and written again, with a warning. The log's count of its files pads the drafted block and makes a new `drafts`. The index's scrub copies a run from its open file when it gets there.
A sequencer looks for its files with a write, at most once a second, and begins a checkpoint in a new one.

**Rejected.** Starting the node again, as for other lost files. That closes the last copy, and a cleaner of old files may strike all nodes at once.

**Test.** `OpenFiles.ThatAreRemovedEverywhereAreWrittenAgain`, which cuts the power afterwards.
