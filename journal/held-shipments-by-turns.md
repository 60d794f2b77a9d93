# Held shipments, by turns with 0.6.0

[Lazy pages](lazy-pages.md), [borrowed memory](memory-from-the-machine.md), [gaps](gaps-in-pages.md) and [full heads](less-than-a-head.md) were each timed as they came. This entry times them together.
**Held shipments run 1.3 to 2.1 times as fast as on 0.6.0, and the short log's peak is level. Every main target is missed,** that for the bytes only just.

## The method
Commit 7b52d1ae ran by turns with 0.6.0 (1068a606) on a quiet virtual machine with 32 AMD EPYC cores, 128 GiB and one disk. Both had 7b52d1ae's scripts and generator, [the manual's commands](../docs/performance.md#held-shipments), and the new seeds 9471 to 9473. Each turn ran the four loads in the order below, and 0.6.0 went first in every pair.
All figures are measured there, unless they are labelled. No call failed, no answer was wrong, and no run is left out.

The settings were each release's defaults, apart from grown's caches. So only grown has the same caches in both: in the other two, a loop of 7b52d1ae may borrow up to 2 GiB for the log, where 0.6.0 has 256 MiB. The [change to clients' windows and engines' credits](who-starves-in-an-overload.md) came after this commit.

## The targets
A ratio is of the medians.

| | target | measured | the three pairs | |
| --- | --- | --- | --- | --- |
| **machine** | 2.5 times | 1.8 | 1.4; 1.8; 2.3 | **missed** |
| **its kB written for a step** | 1.4 | 1.41 | 1.52; 1.41; 1.21 | **just missed** |
| **young** | 2.5 times | 2.1 | 2.0; 2.4; 1.8 | **missed** |
| **grown** | 2 times | 1.3 | 1.5; 1.3; 1.1 | **missed** |
| **uneven shipments: calm reads' p99** | 0.5.0's, at twice its rate | not run here | | **missed** in [its own runs](gaps-in-pages.md#what-it-gave) |
| machine: the reads' p99 | 50 ms | 432 | 533; 432; 93 | missed |
| machine: the longest step | 1 s | a read of 3.8 s | 3.8; 4.5; 2.5 | missed |
| the short log's peak | 0.95 times | 1.07 | 0.99; 1.08; 0.90 | met by the medians |

The load of appends alone, the deep rate and the run at full size weren't timed here.

## Every run
Costs are for one step, on all replicas. The reads are of pages, the log and the index. Latencies are the median, the p99 and the longest, in ms.

| load | build | steps/s | storage's µs | kB written (pages) | the disk, MB/s | kB read, in reads | reads | appends | busiest loop |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| machine | 0.6.0 | 202,386 | 25.5 | 3.38 (2.07) | 658 | 1.6 in 0.05 + 0 + 0 | 3; 1,426; 6,005 | 48; 663; 2,750 | 45% |
| | | 197,278 | 25.3 | 3.32 (2.04) | 654 | 1.6 in 0.05 + 0 + 0 | 2; 1,711; 5,003 | 38; 331; 2,381 | 44% |
| | | 230,068 | 24.4 | 3.29 (2.00) | 766 | 1.6 in 0.06 + 0 + 0 | 2; 1,208; 5,265 | 59; 373; 2,949 | 54% |
| | 7b52d1ae | **284,891** | 17.9 | 1.52 (0.39) | 419 | 0.2 in 0.00 + 0 + 0 | 2; 533; 3,767 | 59; 151; 2,301 | 37% |
| | | **362,974** | 13.7 | 1.41 (0.29) | 502 | 0.1 in 0.00 + 0 + 0 | 3; 432; 4,457 | 33; 168; 2,118 | 41% |
| | | **526,199** | 10.3 | 1.21 (0.15) | 629 | 0.1 in 0.00 + 0 + 0 | 3; 93; 2,485 | 40; 125; 1,976 | 48% |
| young | 0.6.0 | 100,536 | 30.9 | 3.98 (2.65) | 398 | 4.9 in 0.61 + 0.01 + 0.01 | 7; 254; 2,348 | 40; 77; 2,176 | 99% |
| | | 97,488 | 26.4 | 3.89 (2.61) | 386 | 4.9 in 0.61 + 0.01 + 0.01 | 6; 239; 493 | 37; 151; 1,380 | 97% |
| | | 117,700 | 25.6 | 3.88 (2.61) | 453 | 4.9 in 0.61 + 0.01 + 0.01 | 5; 235; 470 | 36; 78; 152 | 98% |
| | 7b52d1ae | **203,518** | 12.8 | 1.91 (0.79) | 387 | 0.3 in 0.02 + 0 + 0 | 4; 13; 44 | 30; 71; 113 | 76% |
| | | **233,520** | 11.6 | 1.92 (0.78) | 453 | 0.3 in 0.02 + 0 + 0 | 4; 14; 49 | 25; 64; 109 | 82% |
| | | **212,545** | 11.8 | 1.84 (0.72) | 387 | 0.3 in 0.02 + 0 + 0 | 4; 13; 73 | 24; 83; 1,056 | 74% |
| grown | 0.6.0 | 71,866 | 33.9 | 4.15 (2.76) | 302 | 6.5 in 0.77 + 0.01 + 0.07 | 4; 57; 180 | 37; 105; 586 | 96% |
| | | 81,510 | 35.7 | 4.17 (2.76) | 342 | 6.7 in 0.78 + 0 + 0.08 | 4; 35; 108 | 39; 75; 128 | 97% |
| | | 91,350 | 31.8 | 4.07 (2.71) | 375 | 6.6 in 0.78 + 0 + 0.08 | 3; 32; 114 | 35; 71; 109 | 96% |
| | 7b52d1ae | **110,392** | 28.1 | 3.28 (1.89) | 362 | 4.9 in 0.65 + 0.01 + 0.09 | 3; 37; 184 | 26; 73; 123 | 96% |
| | | **103,996** | 30.0 | 3.27 (1.90) | 342 | 4.9 in 0.65 + 0.01 + 0.09 | 3; 28; 180 | 29; 70; 125 | 95% |
| | | **101,934** | 27.1 | 3.31 (1.89) | 334 | 4.9 in 0.65 + 0.01 + 0.09 | 3; 36; 161 | 26; 93; 274 | 95% |

The peak's script doesn't count the disk's bytes.

| the short log's peak | 0.6.0 | 7b52d1ae |
| --- | --- | --- |
| steps/s | 1,243,985; 1,120,936; 1,138,938 | 1,234,565; 1,213,418; 1,023,943 |
| the servers' µs for a step | 10.7; 11.1; 10.9 | 10.5; 10.5; 11.3 |
| the appends' p99, in ms | 32; 39; 42 | 34; 37; 73 |
| the reads' p99 | 9.8; 10.4; 10.6 | 10.1; 10.5; 11.7 |
| the busiest loop | 75; 68; 67% | 74; 68; 63% |

## What stands in the way
- **Under machine, the loops wait for over half of the time.** A step writes 2.4 times less, which at an equal pace of the disk would be 2.4 times the rate (computed). But the disk took less from 7b52d1ae than from 0.6.0 in all three pairs. These runs don't show whether that is the disk's own drift, the order of the turns, or the way in which the new build writes. Calls of seconds are left in every run, though hardly any step reads the disk. Neither was traced.
- **A slow run also writes more for a step.** Its pages took 0.39 kB, and the quickest run's 0.15. Three runs of a nearby commit, [with a shorter warm-up](who-starves-in-an-overload.md#a-wider-line-at-the-disk), did only 203,000 to 306,000 at 401 to 533 MB/s, or about 1.8 to 2.0 kB a step (computed). So the target for the bytes isn't safely within reach.
- **Young no longer fills its loops.** Storage's CPU fell 2.2 times, and the busiest loop to about three quarters, while the disk wrote as much a second as for 0.6.0. So the disk may bound it now, which wasn't checked. An earlier commit gave [2.7 times](lazy-pages.md#what-it-gains), when 0.6.0's runs were slower and its own median was 250,000. It gave 1.5 times at equal memory.
- **Grown is bound by its loops,** as before. A step still makes 0.75 reads where it made 0.86, and takes 28 µs where it took 34. [The profile](lazy-pages.md#where-the-time-goes) and [the other designs](less-than-a-head.md) say why no policy for writes doubles that.

## The figures that these replace
The manual of 0.6.0 had these, from three runs by turns with 0.5.0 on such a machine.

```sh
bench/machine/measure.py --up "--cores 24" --bench "--trim 3 --threads 8" \
  "/ --warmup 6 --seconds 3.5 --functions 36000" \
  "/ --warmup 16 --seconds 8 --functions 16000 --rate 750000"
bench/machine/measure.py "/ --rate 200 --seconds 3"   # idle
bench/machine/measure.py --up "--cores 24" "/ --hold --threads 8 --functions 36000 --warmup 20 --seconds 10"
```

| | 0.5.0 | 0.6.0 |
| --- | --- | --- |
| the peak, in thousands of steps/s | 921; 1,006; 991 | 1,154; 1,289; 1,108 |
| its server CPU for a step, in µs | 10.8; 8.8; 8.9 | 12.0; 10.6; 12.5 |
| its writes to the disk, in GB/s | 1.01; 1.08; 1.07 | 1.27; 1.39; 1.20 |
| its busiest loop | 83 to 86% | 78 to 82% |
| at 750,000 steps/s: the appends' median, in ms | 7.9; 6.4; 8.8 | 7.3; 5.6; 6.6 |
| their p99 | 18; 15; 53 | 29; 20; 25 |
| the reads' p99 | 7.3; 4.0; 5.8 | 5.3; 3.2; 4.7 |
| idle: the appends' median, in ms | 1.77; 1.62; 1.46 | 1.49; 1.33; 1.34 |
| the reads' median | 0.27; 0.22; 0.20 | 0.26; 0.20; 0.23 |
| held, with no trim, in thousands of steps/s | 221; 222; 205 | 332; 254; 119 |
| its reads' p99, in ms | 1,594; 2,013; 1,191 | 243; 713; 2,550 |
| its appends' p99 | 63; 56; 92 | 178; 352; 411 |
