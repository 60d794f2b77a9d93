# One large answer aborted every engine

**Found by:** A model acting as a tester.

**How it showed:** A tenant appended 30,000 records whose IDs were padded with NUL, and read them with `api`. Each engine that the client tried aborted.

**Cause:** A page was bounded at 4 MiB before JSON spelled it in up to six times as many bytes. The answer passed the 16 MiB of a message, and the loop's `CHECK` on its framing failed.

**Fix:** A page of records ends at 12 MiB of JSON, with `more` and `next`. `http::answer_of`, through which every answer to a `Call` goes, replaces one that still doesn't fit by `too_large`, in doubt unless the call is a GET. The other `CHECK`s of the routes, the objects and the dispatcher were read, and none depends on a size that a caller chooses.

**Test:** `Answers.OneOfAnySizeMakesAWholeMessageAndHidesNoEffect`, and `tests/http/test_large_answers.py`. The fuzzer `tests/http/test_fuzzed_limits.py` finds this abort in 0.4.0 by itself, at its seed 16. libFuzzer's target can't: its inputs have a few KiB, and its fake engine never frames an answer to a `Call`.
