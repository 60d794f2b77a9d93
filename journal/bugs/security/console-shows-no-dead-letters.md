# The console showed no dead letters

**Found by:** a model acting as a tester.

**How it showed:** An open page showed no jobs and no dead letters after a queue's jobs had all died.

**Cause:** It asked only for the dead letters that had a tag when it was opened.

**Fix:** It always asks.

**Test:** `test_a_queues_first_dead_letter_shows_on_an_open_page` in tests/console/test_pages.py.
