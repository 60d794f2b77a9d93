# What the fixes of 0.3.0 cost

The last stretch of work before 0.3.0 went to correctness alone, and nothing was tuned. Each file in [bugs/](bugs) has its own fix's cost, most of them by reasoning. This entry has the sum, measured.

## Method
Commit a4a6fed against de2ce96, which has some 200 of the fixes, by turns, three times each. A 32-core AMD EPYC virtual machine ran nothing else. Each row had a fresh cluster from `metalog up --cores 32`, and every answer was checked: none was wrong.

| row | `metalog bench` |
| --- | --- |
| peak | `--warmup 7 --seconds 4 --trim 3 --threads 8 --functions 36000` |
| tokens | The same, with a secret, so that nodes use TLS, and a token for every right. |
| holds | The peak's, with `--hold`. |
| 500,000 a second | `--warmup 4 --seconds 10 --trim 3 --threads 6 --functions 16000 --rate 500000` |
| fill, scan | `fill --records 5000000 --per-tag 20 --functions 4000`, and then `scan` |

## Results
All three runs, in their order.

| | a4a6fed | de2ce96 | by the medians |
| --- | --- | --- | --- |
| peak, M steps/s | 1.41, 1.33, 1.44 | 1.29, 1.37, 1.39 | −2%, within the old range |
| its server CPU, µs a step | 10.4, 10.7, 9.7 | 11.6, 11.0, 10.3 | +5% |
| tokens, M steps/s | 1.19, 1.25, 1.33 | 1.12, 1.13, 1.24 | −10% |
| its CPU | 13.5, 13.1, 12.1 | 14.8, 14.5, 13.5 | +11% |
| holds, M steps/s | 0.85, 0.85, 0.88 | 0.80, 0.75, 0.81 | −7% |
| its CPU | 18.0, 17.3, 16.1 | 19.1, 20.0, 17.9 | +10% |
| its p99 of appends, ms | 80, 84, 73 | 145, 122, 91 | +53% |
| 500,000 a second, CPU | 18.0, 17.6, 17.3 | 18.8, 18.7, 17.2 | +6% |
| its p99 of appends, ms | 7.5, 12.5, 9.8 | 11.1, 11.3, 7.9 | within the old range |
| its p99 of reads, ms | 2.4, 2.4, 2.5 | 2.7, 2.4, 2.1 | the same |
| fill, M records/s | 0.81, 0.79, 0.82 | 0.79, 0.76, 0.87 | −2%, within the old range |
| one reader's scan, M records/s | 3.0, 3.2, 3.4 | 2.5, 2.5, 3.2 | −23% |

The host grew quieter from the first pair to the last, which explains much of each range. In every pair the new build took more CPU a step at the peak, with tokens and with holds, and scanned more slowly.
No profile was taken, so the causes are guesses: SHA-256 of each tag in the engines, and credit for a scan's small fetches.

Not in these rows is a cluster from before 0.3.0, which keeps its old hash of tags. There the first append to a cold tag [reads the disk](bugs/upgrades/upgraded-cluster-times-out-appends-to-cold-tags.md).

## After more fixes
The same runs, with a4a6fed against 6892744, on a quieter host.

| | a4a6fed | 6892744 | by the medians |
| --- | --- | --- | --- |
| peak, M steps/s | 1.48, 1.47, 1.39 | 1.40, 1.37, 1.36 | −7% |
| its server CPU, µs a step | 9.8, 9.4, 9.9 | 10.8, 11.0, 11.0 | +12% |
| tokens, M steps/s | 1.35, 1.27, 1.27 | 1.23, 1.24, 1.19 | −3% |
| its CPU | 12.1, 12.8, 12.7 | 13.6, 13.4, 13.8 | +7% |
| holds, M steps/s | 0.82, 0.84, 0.87 | 0.90, 0.86, 0.84 | within the old range |
| its p99 of appends, ms | 178, 107, 122 | 67, 94, 93 | −23% |
| 500,000 a second, CPU | 16.9, 17.5, 16.5 | 17.5, 17.6, 17.9 | +4% |
| its p99 of appends, ms | 7.7, 8.8, 11.1 | 6.7, 8.1, 8.1 | within the old range |
| its p99 of reads, ms | 2.2, 2.2, 2.0 | 2.2, 2.1, 2.1 | the same |
| fill, M records/s | 0.89, 0.82, 0.79 | 0.91, 0.87, 0.87 | within the old range |
| one reader's scan, M records/s | 3.4, 3.2, 3.3 | 3.4, 3.3, 3.1 | within the old range |

The slower scan and the worse tail with holds didn't show again. The extra CPU at the peak did, in all six pairs.

## With nearly all the fixes
The same runs, with a4a6fed against 71be746. The fill and the scan were left out.

| | a4a6fed | 71be746 | by the medians |
| --- | --- | --- | --- |
| peak, M steps/s | 1.45, 1.49, 1.40 | 1.34, 1.42, 1.28 | −7% |
| its server CPU, µs a step | 10.1, 9.5, 10.0 | 11.0, 10.6, 11.5 | +10% |
| tokens, M steps/s | 1.34, 1.20, 1.31 | 1.20, 1.23, 1.10 | −8% |
| its CPU | 12.5, 13.7, 12.4 | 14.1, 13.6, 14.9 | +13% |
| holds, M steps/s | 0.93, 0.89, 0.90 | 0.89, 0.83, 0.81 | −9% |
| its CPU | 16.0, 16.0, 16.1 | 17.2, 18.6, 18.4 | +15% |
| its p99 of appends, ms | 100, 111, 115 | 81, 81, 115 | −27% |
| 500,000 a second, CPU | 16.9, 16.6, 16.7 | 17.8, 17.6, 17.8 | +7% |
| its p99 of appends, ms | 6.9, 8.2, 7.9 | 7.4, 7.9, 8.0 | the same |
| its p99 of reads, ms | 2.1, 2.1, 2.1 | 2.2, 2.3, 2.3 | +8% |

No answer was wrong. The new build's last run waited 9.5 s for the host's cores, and the others 1 to 2 s. At the peak the engines took 0.7 µs of the extra CPU, and storage 0.4.

Workflows paid much more. This is `bench/peers/workflows.py --only metalog --seconds 10` on 4 cores of that machine, with five steps that do no work, in TypeScript.

| | a4a6fed | c1fb2c3 | by the medians |
| --- | --- | --- | --- |
| workflows/s | 10,023, 9,768, 10,227 | 6,083, 6,308, 6,633 | −37% |
| the functions' CPU, µs a workflow | 237, 242, 225 | 455, 438, 415 | +85% |
| the servers' CPU | 110, 111, 108 | 147, 138, 134 | +25% |

No profile was taken. The likeliest cause is [the stack that TypeScript now notes for each step](bugs/cancels/cancel-stops-a-finally-block.md), which its author measured at about 35 µs. Restate wasn't run again.

## The last fixes
Those of holds, rebuilds, restores and long pauses, by the same method. Tokens and workflows weren't timed again.

| | b698f44 | 7a693ef | by the medians |
| --- | --- | --- | --- |
| peak, M steps/s | 1.43, 1.39, 1.37 | 1.38, 1.44, 1.41 | within the old range |
| its server CPU, µs a step | 10.9, 10.9, 11.0 | 11.1, 10.7, 10.8 | the same |
| holds, M steps/s | 0.86, 0.87, 0.90 | 0.82, 0.78, 0.82 | −5% |
| its CPU | 17.8, 17.4, 17.1 | 18.6, 19.2, 18.5 | +7% |

No answer was wrong. No profile was taken. The likeliest cause is [the search for what a release can have taken](bugs/lifetime/release-refuses-an-id-that-was-given-up-before.md).
