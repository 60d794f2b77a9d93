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

## The design
| rule | replaces |
| --- | --- |
| A tenant's weight is its part of the last minute's work, less four times what of that was marked, with some slack. Those that bring more share an eighth. | usual loads, the discount for steady tenants, and the rise after a takeover |
| In a storage loop's turn each tenant may bring its weight of work. The rest waits in its line, and is marked by its own wait. | the flooded state, parts that grow with a line, the make-up for background work, and the limit of 100 ms |
| A loop that is behind marks the tenants that are furthest over their weights. | blame by size, and the exemption for peers' work |
| A wait counts by the loop's own clock, which runs only while it works. A wait for a core counts only against a *riser*, whose load is far above its last minute's. | nothing |
| Copies and passes get a share of the loop's time, which shrinks to a tenth while users wait. | nothing: they never slowed down |
| A cold fetch that has waited 50 ms for the disk tells its client to send less. A place that nobody asks for goes after 4 s. | nothing |

An engine also no longer counts a round of slow start as a queue, nor a long way against a light tenant.

**The aim of fewer lines is missed.** Weights, marks and lines take 419, against 375, and the share for background work adds 110. Blame stayed in a simpler form, since relays, engines and a congested log have no line to wait in.
An engine's sockets could be that line, but thousands of small clients never leave anything unread. `PullWindow` stayed too, since it also bounds the queue on a slow link.

## How it meets the rest
It changes only when a request is served, and any message may be late already. So the promises, restores and late attempts see nothing new, and there is no new format. The random runs use turns of one request.

| feature | rule |
| --- | --- |
| trims and holds | A slower pass frees the log later. It isn't paced if the disk is half full, or once the log has grown by half since it began. |
| erasures | A purge's passes are background work, with its floor. |
| upgrades | Old engines understand the same marks. |
| quotas | They come first, at the engine. Weights only divide what is admitted. |
| failovers | A copy earns twice its log's growth. One that its shard has waited 100 ms for isn't paced, and a source holds a page back for 10 ms at most. |
| tag pages | Their fills and cleaning aren't paced, since pages are lost if those fall behind. |

## What was tried
Each column is one drill without its restarts, with data in memory (measured). All but the first were cut short in the shrink, and the last three had a given peak. The machine waited 3, 62, 421, 21 and 2 s for its host's cores.

| late seconds (and seconds) | before | own clock only | risers by their marks | the same, with pauses and a floor of a fifth | **now** |
| --- | --- | --- | --- | --- | --- |
| grow | 0.3 (29) | 1.0 (48) | 1.9 (14) | 1.7 (14) | 0.03 (12) |
| flood | 8.8 | 7.9 | 6.8 | 5.5 | 6.3 |
| shrink | 26.6 (49) | 11.4 (over 119) | 48 (over 89) | 18 (over 90) | 4.6 (over 76) |

**The last column is no total.** Its shrink had moved under half of the primaries, and half of the steps were late when it was cut short. It also has tag pages, which the first lacks. No whole drill has run with these rules, and the calm peak hasn't been timed.

These were wrong turns:

- **Earning only while unmarked is a trap.** Every tenant is a riser on a new loop, so the largest was marked for waits for a core, earned nothing, and stayed a riser. A log of the weights showed it at 12% with 69% of the work. Now time alone ends a rise.
- **Parts of the work alone don't tell a riser.** A flood dilutes the others' parts, so they all rose when it ended. Rates alone fail at a takeover. A riser must exceed both.
- **A quarter for newcomers is too much.** On one core a steady tenant at 40% of a young cluster's peak needs two thirds of what is left in a flood.
- **Weights reward luck on a new loop.** Of 200 equal floods, those that chance spared for 100 ms were spared for good. Three seconds of work are now added to a loop's past.
- **Charging a link to its tenant's line where it arrives** kept that line in debt for as long as links came. It is charged at its home.
- **Pauses of 2.5 ms for a loop that loses its core** took a storage loop from about 50% of a core to 36%, and did nothing for engines, whose cost is in packets. They were in one run only, beside another change, and aren't built. The trial and the scripts that trace a drill are in the history, at b652a397.

## Other figures
These are from four cores of a very busy machine, so they show little (measured).

| scene | before | now |
| --- | --- | --- |
| `new-tenants-flood-starves-a-steady-one`: the steady tenant's worst p90 | 6.2 s, in one run | 0.2 to 4 s |
| `quiet-tenant-starves`, with the servers on two cores: its median append; the flood's steps a second | 16 ms; 25,000 | 23 ms; 31,000 |
| a flood that grows by steps for 40 s, on one core: a steady tenant's worst p99 in 4 s | 0.4 and 1.6 s at 0.5.0 | 0.3, 0.5 and 1.0 s, before small tenants had slack |
| 20 times the load for 5 s on a small deep log, with 30% cold resumes | not run | no errors or failovers, and a p99 of 138 ms in the next second |

In the traced failures of the first, the steady tenant had 70% of the work, but the servers together did less than its rate: job threads were faulting in memory on their one core.

The unit tests of usual loads, of peers' work and of a line's limit in time went with those rules. The tests of blame now skip a loop's first three seconds, in which all tenants are risers.
`flood-with-holds-never-ends` passed in one run of two, at loads of over 100. `Floods.AQuietTenant*` exceeds its limit on about one seed in 30, and did on none of 64. `Floods.SoDoesOne*` still has a failover on 3 of 64 other seeds, against 2 before (simulated).

## What is left
[A full host](a-full-host.md) takes most of this up.

- **Marks still take an innocent tenant's weight.** In the last drill's shrink the largest tenant had 69% of an engine's work, and the least weight. A tenant that the engine finds heavy is marked, which makes it heavier. Marks should probably cost nothing while no other tenant gains by them.
- **Storage's turns grow long in the flood,** down to 56 to 350 a second, and the steady tenants are then marked in their lines. What fills those turns wasn't traced.
- **Job threads aren't paced.** Merges and page faults take 60 to 90% of a core for seconds, and the shrink's late bursts come with them.
- **The drill's flood starves the largest tenant's generator,** which gets 20 to 30% of a core beside the flooder's threads, and uses 60% in calm. No rule in the servers can give it more, unless they sleep more.
- **Passes and copies share one floor,** so a shrink onto full hosts takes over twice as long.
- **Crowds of connections.** With 5,000 TLS clients, `send` is 43% of an engine's time, at one packet for each answer. After a restart the generator's handshakes were the limit, and the engine was mostly idle. Idle fallback connections didn't show in the profile.
- `flood-outlasts-its-cause` still fails: 80 to 86% of the steps were surely timely afterwards, against just under 90% before. The clients' backlog takes ten seconds to drain.

## The rules in detail, as of 0.6.0

**Weights.** Each loop gives a [tenant](../docs/security.md#tenants) its part of the last minute's work, less four times what of that was marked. Tenants that bring more than they have earned share an eighth, and get no extra turns on a full host. So a steady tenant keeps its rate when others flood.

**Turns.** In a storage loop's turn, each tenant may bring its weight of work, and the rest waits in its line. Links, reads of the disk and large answers count too. Cuts, reports and replication never wait.
Copies and passes get a share of the loop's time, which shrinks to a tenth while users wait. A copy still gains on its log, and one that its shard waits for isn't slowed.

**Marks.** An answer is marked if its request has waited long in a line. A loop that is behind also marks the busiest engines of the tenants that are furthest over their weights.
A wait for a core counts only against a tenant whose load has just risen, since smaller batches would only prolong it.

**Credits.** An engine limits the work that each tenant has under way at each shard, as a TCP congestion window does. The *credit* shrinks when nearly all answers are marked, and otherwise grows back.
Requests without credit wait in a line, where the tenant's clients take turns, so a shard that is down or flooded holds up only its own requests. If memory runs short, those that wait for a silent shard give theirs up, and get `unavailable` after a second, so their clients hold them instead. An engine also reads only so much of each tenant's requests in one turn.

**Windows.** When many of a client's requests queue at the engine or at a disk, the engine tells it so, and the client has fewer calls under way. The rest wait in [its backlog](../docs/errors.md#overload).
A client whose requests wait in a moving line for half a second gets `overloaded` for further ones.
