# Choosing a shape from the cores

## The problem
The published rates needed a shape chosen by hand from five flags. More loops are not better: a turn costs about the same whatever
it carries, and every storage loop syncs by itself.

## Loops
Measured at commit 7c42019 on a 32-core VM that ran nothing else, with `bench/machine/measure.py` under `taskset`, so the generator
shared the cores. Closed loops of 3 s, three runs each. "8 + 6" is 8 engines, and 6 storage loops on three nodes.

| cores | functions | shape | 1,000 steps/s | µs a step |
| --- | --- | --- | --- | --- |
| 4 | 600 | 1 + 3 | 76–101 | 25.5–33.5 |
| | | **2 + 3** | 81–97 | 29.2–34.9 |
| 8 | 1,500 | **2 + 3** | 176–189 | 21.8–23.8 |
| | | 4 + 3 | 186–208 | 22.2–26.2 |
| 16 | 3,000 | 3 + 3 | 286–328 | 16.2–18.6 |
| | | 5 + 3 | 341–359 | 19.3–20.4 |
| | | 4 + 6 | 297–314 | 27.3–28.9 |
| 32 | 6,000 | 5 + 3 | 468–492 | 16.2–16.8 |
| | | 6 + 6 | 524–528 | 19.3–21.0 |
| | | **8 + 6** | 559–580 | 21.0–22.5 |
| | | 8 + 9 | 531–569 | 24.3–27.3 |
| | | 12 + 9 | 491–570 | 27.1–29.8 |
| | | 10 + 12 | 433–506 | 33.4–37.0 |

A loop for each core was the obvious rule, and loses: 22 loops on 32 cores carry less than 14. The rule is an engine for four
cores and a storage loop for five, which gives the bold rows, and 4 + 3 on 16 cores. A second engine costs nothing that shows on four cores,
and lets clients fail over. With the sequencers, about half of the cores have a loop. A list of hosts uses that same half, which was not
measured on separate machines.

## Shards
A cluster can't add shards, so `config` should found it with ten times what it needs, once 200 cost at most 15% more than the best number.
They don't yet. These are µs a step, with 400,000 steps/s offered to 6 storage loops, three runs each.

| shards | 7c42019, 4 engines | fabd3f4, 8 engines |
| --- | --- | --- |
| 6 | 19.9–25.1 | 27.4–33.9 |
| 16, then 12 | 20.4–21.3 | 27.9–28.8 |
| 60 | 21.7–22.6 | 29.4–30.2 |
| 200 | 25.2–27.1 | 32.4–32.8 |

By the medians, 200 cost 24% more than the best and then 18%, and 60 cost 9% more both times. Most of it is in storage. A set of runs at 3d97e31
said 14%, but its machine was starved by its host and carried only about 300,000. So cores give two shards to a storage loop: with one, a
failed loop's whole work would go to one other.

The two columns also show the price of a shape that is made for the peak: at this load, eight engines cost 12 µs a step where four cost 6.5.

## Without the flag
`up` could take the machine's cores. But its documented nodes are what scripts name, and a developer's large machine would start
dozens of processes for a demonstration. So the default stays.
