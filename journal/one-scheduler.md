# One scheduler in each storage loop

## The problem
[The drill](the-drill.md) cost 35.8 late seconds without its restarts: 8.8 in the flood, and 26.6 in the shrink. Nearly all late steps were the largest tenant's. This is from a trace of that run, on a quiet 32-core machine with three cores for each host (measured).

| in the shrink's late seconds | |
| --- | --- |
| a call's time in the engine | 25 to 60 ms |
| its time in the client | up to 10 s |
| "crowded" notices of one engine | 1,100 to 3,000 a second |
| a storage loop runs; waits for a core | 50 to 89%; 11 to 50% |
| an engine runs; waits for a core | 46 to 60%; 40 to 54% |
| copies into one loop | bursts of 110 to 180 MB/s |

So the calls waited in their clients, whose windows the engines had shut. A host is full even in calm, since an open loop spends spare time on small batches. Copies and passes then took cores from the other loops, and each loop took its wait for a core for a queue.
It blamed its heaviest tenant, whose batches became smaller and dearer. **Sending less cures no wait for a core.**

In the flood, the flooder counted as steady within two seconds. On one core, twelve flooders also made every call take over 100 ms, and that delay shrank the credits of the steady tenant too.

## The design
| rule | replaces |
| --- | --- |
| A loop measures queues on its own clock, which runs only while it works. | marks by the length of a turn |
| A tenant's weight is its part of the last minute's work, not counting what it brought while it was marked. The small tenants share a quarter. | usual loads, steady tenants, and the rise after a takeover |
| In a storage loop's turn each tenant may bring its weight of work. The rest waits in its line, and is marked by its own wait. | blame in storage, peers' work, the flooded state, the make-up for background work, and the limit of 100 ms |
| Where there is no line, as at a relay or a congested log, only a tenant that is over its weight is marked. | the discount for steady tenants |
| Copies and passes get a share of the loop's time, which shrinks to a floor while users wait. | nothing: they never slowed down |

## How it meets the rest
It changes only when a request is served, and any message may be late already. So the promises, restores and late attempts see nothing new, and there is no new format.

| feature | rule |
| --- | --- |
| trims and holds | A slower pass frees the log later. A disk that is short of room doesn't wait. |
| erasures | A purge's passes are background work, with its floor. |
| upgrades | Old engines understand the same marks. |
| quotas | They come first, at the engine. Weights only divide what is admitted. |
| failovers | A catch-up that the shard waits for isn't background work. |
