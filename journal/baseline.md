# The baseline: commit 7d5ffbd

The first commit on which the whole main job ran. Later commits are compared with it by the same commands.

Measured on a 32-core AMD EPYC VM that ran nothing else, with its virtual disk, on loopback without TLS.
Three sequencers, three storage nodes, 16 shards, four engines. Six runs of each, as lowest to highest.
No run had a wrong answer.

| `metalog up` | `metalog bench` | steps/s | server CPU a step | append p99 | read p99 |
| --- | --- | --- | --- | --- | --- |
| `--engines 4` | `--functions 4000 --seconds 10` | 248k–280k | 20.4–24.1 µs | 22–25 ms | 6.8–7.9 ms |
| `--engines 4 --engine-loops 2 --storage-loops 4` | `--functions 12000 --seconds 10 --trim 3 --warmup 4 --threads 6` | 609k–772k | 20.8–25.5 µs | 24–30 ms | 6.9–9.3 ms |
| defaults | `--rate 200 --seconds 3` | 200 | 2.5–2.8 ms | p50 1.26–1.41 ms | p50 0.26–0.28 ms |

Both loaded runs are closed loops, and neither is within the latency limits. At the higher load a step's CPU
was 1.5 µs in the sequencers, 11.1–13.8 in storage and 8.3–10.1 in the engines, and 5.4–6.4 in the generator.

`--functions 4000 --seconds 30` also ran to the end with no wrong answer, at 113k steps/s, on a machine that
was busy with other work (load average 41).

Wrong guess: on paper a step cost about 8 µs, counting cache misses at 100 ns and a copied byte at 0.5 ns.
The first run cost nearly three times that.
