# A shortened metalog hides later erasures from a restore

**Found by:** A model. It is open.

**How it showed:** The only sequencer's `metalog-0` was cut short before an erasure's entry. A restore in place brought the erased address back, and gave no warning.

**Why it is open:** The restore takes the file for [the whole list of erasures](restore-in-place-brings-erased-data-back.md). The file's size shows the cut, so it could warn. That hasn't been tried.

**Test:** The case of this name, which is expected to fail.
