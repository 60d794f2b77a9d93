# Self-clocked cuts, or a fixed interval

## The problem
Each cut costs a sync on every sequencer and a message to every node, and each append waits for one. Boki and Scalog
cut on a timer. Ours is made as soon as a shard has advanced, unless two await their commit or the last is younger
than 250 µs. The guess was that this matches a short timer when idle and a long one at peak.

## Measured
The timer is in 42161db, as `--set sequencer.cut_period=...`. It cuts only at multiples of the period, with no limit
on cuts in flight. It skips empty cuts and doesn't wake for them, which flatters it on an idle cluster.

`compare` in that commit's `bench/machine/trade_offs.py`, on a 32-core AMD EPYC VM that ran nothing else. Four engines
of two loops, three storage nodes of four, 2 s a run. Medians of three runs, with ranges. No answer was wrong.

| | self-clocked | 300 µs | 1 ms | 5 ms |
| --- | --- | --- | --- | --- |
| 200 steps/s: append p50, ms | 1.57 (1.39–1.64) | 1.67 (1.64–1.80) | 2.08 (2.08–2.13) | 4.06 (4.00–4.06) |
| 100,000 steps/s: append p50, ms | 5.2 (4.7–5.4) | 5.0 (4.8–5.2) | 5.1 (5.1–5.5) | 7.0 (6.8–7.3) |
| cuts a second | 1,390 | 1,330 | 970 | 200 |
| sequencers' µs a step | 11.3 | 10.9 | 10.0 | 7.4 |
| 8,000 functions: 1,000 steps/s | 553 (531–562) | 595 (562–605) | 585 (567–601) | 512 (502–520) |
| append p50, ms | 8.5 (8.5–8.5) | 7.6 (7.6–8.2) | 7.9 (7.9–8.1) | 9.8 (9.8–10.1) |
| cuts a second | 1,020 | 1,070 | 820 | 200 |
| sequencers' µs a step | 1.8 | 1.7 | 1.7 | 1.5 |

## What that shows
- When idle, a timer adds about half its period to every append, as expected.
- The guess about the peak was wrong. Self-clocking saved no cuts over the 300 µs timer, because the loops' pacing
  already spaces the reports. Fewer cuts save little anyway: a fifth as many spare the sequencers a sixth of their CPU.
- The short timers were 6 to 8% faster at peak. The likely cause is the limit of two cuts in flight, which they didn't have. That
  wasn't measured apart, and the variants ran in a fixed order, timers first.

## What was chosen
Self-clocked. It is the quickest when idle, and needs no period that fits the disks. A higher
`sequencer.cuts_in_flight` and a `sequencer.cut_interval` make it behave as a timer under load, without the idle
wait, so the timer was removed.

## The rules in detail
As they stood shortly before 0.3.0. The manual gives the outline.

### Cuts
A storage loop reports after each sync, and in any case every 40 ms, or every 10 ms while it has work. Its first report registers its boot, by
naming the boot that it replaces. If that one reports through a relay, it must first be silent for 100 ms. A boot that is replaced while it runs halts. The leader proposes a cut as soon as a shard has advanced and a
frame can leave for its followers, unless several entries await their commit. A large cut is followed by a pause of up to 0.8 ms. An idle cluster makes only ticks.
