# Bugs found by fuzzing

None so far. [The targets](../docs/testing/fuzzing.md) ran on one core each of a busy machine, under ASan and UBSan (measured):

| target | seconds | inputs | edges covered |
| --- | --- | --- | --- |
| `entries` | 60 | 2,007,000 | 522 |
| `segment` | 60 | 805,000 | 914 |
| `index` | 60 | 369,000 | 2,290 |
| `handshake` | 60 | 113,000 | 1,091 |
| `metalog` | 300 | 820,000 | 2,526 |
| `http` | 300 | 92,000 | 7,647 |
| `requests` | 300 | 32,000 | 17,857 |
| `peers` | 300 | 843 | 27,277 |

These runs are short. Two things may explain the empty result: nearly every format goes through one decoder, `wire/codec.h`,
and the simulator's `garbled` mode had already found [one abort](bugs-found-by-simulation.md) on a peer's bytes.

## Messages between nodes
Raw bytes would seldom name a live epoch, boot and offset, and so would stop at a role's first check. So `peers` runs a real
cluster in the simulator, and its input says how to spoil the messages that pass. That costs 0.3 s an input with coverage and
sanitizers, so each seed spoils a hundred messages. The first version spoiled ten, and ran 161 inputs in a minute.

To make up for the rate, 40,000 random inputs also ran in a release build, at 7 ms each. That shows a failed `CHECK` or a
segmentation fault, but not a stray read. None failed.

## Does it see bugs?
Four checks of a shard number from a peer were removed, and `peers` was run under ASan:

| the check in | caught by |
| --- | --- |
| a storage loop's dispatch | 8 of the 29 seeds |
| a link's home, at the primary and in the ledger | 1 seed, and 2 of 400 random inputs |
| the sequencer's reading of a report | no seed, and 1 of 400 random inputs |
| the hints | no seed, and 1 of 400 random inputs |

So CI's ten seconds catch only shallow mistakes in this target. After a change to a message, run it for some minutes.
The other targets have had no bug planted.
