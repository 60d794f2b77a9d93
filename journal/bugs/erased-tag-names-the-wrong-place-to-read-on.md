# Open: erased tag names the wrong place to read on

**Found by:** a model acting as a tester. This is its report.

and L23. docs/errors.md: `seq` "is the first number kept". docs/lifetime.md: "you can read forward from the number that the error names".

A tag has 3,000 erased records and then a new one. The read fails with "erased up to 1000; read on with --after 1000", and doing so fails again. Each error covers only one page, so a caller that handles `trimmed` once, as after a trim, fails.

Cause: `Answerer::answer_kept` and `add_item` take `last_trimmed` from the page's postings.

Suggested fix: go on through the postings to the first record that isn't the tag's own erased one. Up to the erasure's `upto`, `id_hash != 0` tells that without reading the records.

Elsewhere (seen once): a backward read names the number after the newest erased record as the first kept, though an older record that has the tag as a further tag is kept. A reader that goes on from there misses it.

**State:** No fix has been built yet.

**Test:** The case of this name, which is expected to fail.
