# Failures that were seen once (open)

None has a case yet, and no fix has been tried. Seeds drift, so replay each at its commit.

| found by | how it showed | what is known |
| --- | --- | --- |
| `metalog-sim --seed 7023775` at ef0eb93, one of two failures in 25,000 seeds | With 18 of 19 relays very slow, an engine served nothing for over 10 s, and ended a blocking read. | The answer was true. The engine didn't leave its slow way. [The earlier fix](slow-fences-end-a-blocking-read.md) only waits longer. |
| A model reading changed tests, with `tests/outside/run.py --seed 5 --seconds 70` at 6892744 | After a `release` with `before`, a whole release and an acknowledged trim, an append with the given-up ID was refused for good. | The tag's last record and the `before` were both above the trim point. Not repeated. |
