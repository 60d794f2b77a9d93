# Bugs found by fuzzing

One so far. A snapshot of the metalog could give a shard nearly 2^64 records, so that the next cut overflowed the count and failed a `CHECK`. It takes a forged checksum, since no cluster writes such a snapshot.
The snapshot is now refused, and so is a cut of a shard whose length is past the limit. The `metalog` target found it within 70 s, through a hint from a comparison. CI's repeatable run has those hints turned off.

The first runs found nothing. [The targets](#the-targets) ran on one core each of a busy machine, under ASan and UBSan (measured):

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

## The targets
As they stood shortly before 0.3.0.

### Fuzzing
```sh
make fuzz                       # builds with clang, libFuzzer, ASan and UBSan, and runs each target for 60 s
make fuzz FUZZ_SECONDS=10       # as CI does
tests/fuzz/run 3600 peers       # one target, for longer
```

| target | input | demands, beyond no crash, hang or leak |
| --- | --- | --- |
| `requests` | A client's messages, to a simulated cluster of the real roles. | No node reboots or halts, and the next client is served. |
| `peers` | Which of a working simulated cluster's messages are also delivered overwritten, cut, extended, as another type or to another node. Its seeds cover each type that this cluster sends. | Nothing more: a well-formed lie may halt a node. |
| `handshake` | A connection's first bytes, to a real acceptor with and without a secret. | Nobody gets in as a node, or with more rights than the token gave. |
| `http` | A connection's bytes, through the parser, the routes and the client, to a fake engine. | Every answer of the API is JSON. |
| `metalog` | A snapshot, entries and hints. | A refused entry changes nothing, and what entries build can be saved and loaded. |
| `entries` | A shard's entries and their records. | They encode again. |
| `segment` | The log's batches, tables, manifest and headers. | What a scan accepts can be replayed. |
| `index` | A run's blocks, summary and directory, and the manifest. | Blocks lie inside their section. |

The targets for files add the checksums themselves, so the decoders behind them are reached. Each target makes its own
seeds, and `make test` replays those without libFuzzer.

A failing input is saved in `build-sanitize/fuzz/NAME/`, and `build-sanitize/bin/NAME_fuzzer FILE` runs it again. After the fix, copy it
to `tests/fuzz/found/NAME/`, where both `make test` and `make fuzz` pick it up.

Not fuzzed: TLS records, which are OpenSSL's; the sequencers' own files; the clients' decoding of answers; the configuration.
