# A follower that lived for under a minute never saved an empty page

**Found by.** A model acting as a tester.

**How it showed.** A function followed a quiet prefix until it had caught up. A trim took only what it had passed, and yet its next run failed with `Trimmed`.

**Cause.** The minute between two saves of empty pages ran from the follower's start.

**Fix.** The first page is saved too, if it has moved the position.

**Test.** `test_a_follower_saves_its_first_page_though_that_is_empty` in tests/objects/test_locks_and_positions.py, and its twin in node_objects.js.
