# What the new rules cost

The window of request IDs, their wider hashes, the claims of steps and the new admission each touch the main job. Their own entries have figures from a busy machine.
These are for all of them together, measured by turns with 0.3.0 (55288b54) on a quiet machine with 32 cores of an AMD EPYC. Every run is listed.

## The step
This is `bench/machine/measure.py --up "--cores 24" --bench "--seconds 8 --threads 6"`, with 16,000 functions or at a fixed rate.

| | 0.3.0 | f4acf58e | by the medians |
| --- | --- | --- | --- |
| 16,000 functions, thousand steps/s | 760, 785, 773 | 746, 697, 748 | −3% |
| its server CPU, µs a step | 14.5, 12.9, 13.0 | 13.0, 14.2, 13.0 | the same |
| with `--hold` | 749, 765, 701 | 738, 706, 773 | within the spread |
| 400,000 a second, CPU | 18.2, 18.3, 18.3 | 18.3, 18.5, 18.4 | +1% |
| its p99 of appends, ms | 7.7, 6.6, 15.5 | 11.3, 8.4, 13.1 | within the spread |

Runs this short hide the window's cost, and most of what holds cost, since both come after trims.

## A short log with the default window
`metalog bench --simple --functions 40000 --threads 6 --trim 1` keeps a second of the log, and has very hot tags. The index now keeps two minutes of their IDs.

| | 0.3.0, 25 s | fb463c66, 25 s | fb463c66, 300 s |
| --- | --- | --- | --- |
| M steps/s | 1.14, 1.09, 1.09 | 0.85, 0.81 | 0.56 |
| storage's CPU, µs a step | 5.8, 5.7, 5.7 | 7.3, 7.6 | 11.0 |
| the slowest step, s | 0.3, 0.7, 1.1 | 0.4, 0.6 | 77 |
| fresh IDs refused as old | 0, 1, 0 | 0, 0 | 0 |

So the wrong answer is gone, in 167M steps. But this load loses a quarter of its rate at once and half of it in the end, and one step waited 77 s.
Neither was profiled, and 0.3.0 wasn't run for 300 s. The first guess for the rate is that each append to a hot tag looks for its ID in many more index runs.

Eleven idle nodes took 3.5 to 4.8% of one core together before, and 4.3 to 5.8% now.

## Workflows
This is `bench/peers/workflows.py --only metalog --seconds 7 --warmup 4` on 4 of the cores.

| | 0.3.0 | f4acf58e |
| --- | --- | --- |
| workflows/s | 5,773, 5,668, 6,061 | 5,928, 6,072, 5,307 |
| the functions' CPU, µs a workflow | 480, 490, 456 | 412, 419, 470 |
| the servers' CPU | 148, 149, 142 | 163, 155, 185 |

The busy machine had shown [1.3 times the rate](cancels-and-claims.md), and the quiet one shows no gain. The five appends of claims seem to cost what the end of the guessing saved.

## Shared state
This is `bench/objects/run.py --seconds 2` at f4acf58e, in operations a second. Each caller is a Python process.

| | three runs | aim |
| --- | --- | --- |
| 64 writers of one key, by conditional appends | 417, 382, 376 | |
| the same with `State`, through three engines | 6,771, 6,360, 6,711 | 8,000, or 25 times the row above. It is 18 times. |
| many keys: 64 writers and one engine | 9,641, 9,401, 9,420 | |
| many keys: 192 writers and three engines | 18,198, 18,170, 18,454 | To scale with the engines. It is 1.9 times. |
| one consumer of a queue | 246, 251, 271 | |
| 32 consumers, through one engine | 3,835, 3,556, 3,865 | 15 times one's rate. It is 14.2 to 15.6 times. |
| 32 consumers, through three engines | 3,538, 3,218, 3,559 | The same. It is 12.8 to 14.4 times. |
| transfers by 32 callers | 3,370, 3,249, 3,375 | 2,000 |
