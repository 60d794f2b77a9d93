# A dead letter vanished after five looks with the command line

**Found by.** A model acting as a tester.

**How it showed.** After five `metalog jobs take 'labels/$dead'` with no `ack`, `dead_letters` was empty, and putting the letter back failed with `id_reused`. The letter was in `labels/$dead/$dead`, which no page names.

**Cause.** Only the SDKs' `dead_letters` asked for endless attempts. The command line, HTTP and a `Queue` with that name have five by default.

**Fix.** The engine ignores `attempts` for a name that ends in `/$dead`. Changing only the default was the other option, but the clients send their own default, so the engine can't tell it from a choice. The SDKs still pass their large number, for engines of 0.6.0.

**Cost.** Nobody can bury a dead letter any more. Letters that are in `NAME/$dead/$dead` already stay there, and can be taken by that name.

**Test.** `test_a_dead_letter_has_no_last_attempt` in `tests/objects/test_queues.py`.
