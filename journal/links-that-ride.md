# Links that ride

## The problem, and how it was known
Any shard may have a link in any other, and their primaries wrote to each other directly. On real machines with 144 storage nodes, each had 141 peers
that it sent a trickle to, and wrote 2,600 frames a second to storage (measured). Those peers also took a share of the frames that replication needs.

Counting messages in `traffic_sim` showed a second source. At 72 racks there were 2,700 links a second, but 6,600 questions about closed links, which each replica sends to
every shard in turn. A first throwaway had moved only the links and their claims, so it would have left every peer in place.

## Options
| option | verdict |
| --- | --- |
| through a relay and its gateway | Chosen. Both hops have frames already, and so has the gateway's hop to the primary. |
| through the leader, as hints go | Rejected on paper: links carry whole records, and the leader's bytes are the scarcest. |
| the engine sends the links with the append | Rejected on paper: only the home's primary may begin an attempt, and it would still need the claims. |
| longer gaps between frames to such peers | Rejected on paper: most of those frames have one message, so the peers and the frames would stay. |

**Which gateway.** The throwaway computed the relay's gateway from the metalog. A paused gateway stays a member for a minute, and every link through it would have
waited for its repeat. A relay suspects nobody, since engines choose the route. So it takes the member that last answered it, which follows the
engines' choice and needs no timer. A mark at the sender for each peer whose last link was lost would not do: most pairs exchange a link less than once a second.

**Repeats go directly**, and a request names its way so that the answer takes the same. Otherwise a repeat that got through could have its answer lost as the first was.
Questions about outcomes go directly too. There are none in a calm cluster, and they come when hints were lost on the very way that they would ride.

## Results
Simulated, `traffic_sim --racks N`, one seed, 250 ms. Each rack has two storage loops and 2,000 steps a second, of which 2% have a link.

| racks | the busiest storage loop's peers | its frames a second, both ways | mean step, ms | append p99, ms |
| --- | --- | --- | --- | --- |
| 24 | 53, then 19 | 14,840, then 15,104 | 22.6, then 22.7 | 25, then 27 |
| 48 | 107, then 38 | 17,436, then 16,768 | 28.9, then 28.9 | 29, then 31 |
| 72 | 178, then 62 | 18,136, then 17,252 | 30.6, then 30.8 | 30, then 33 |

The peers that are left are its group and relays. Those still grow with the cluster, since a group's three gateways share all relays.

I expected the frames to fall more. At this load the mesh was a twentieth of them, and a loop writes to its relays as often as its share allows. The real load has 14 times the links
for each loop, and there the throwaway saved a third of the frames between storage nodes (measured, with slowed clocks).

An append with a link has two more hops, which is the 2 to 3 ms in the p99. In an idle cluster of nine loops it takes 1.86 times a plain one. Under this load its median is 2.17 times that of all appends at 24 racks, and 2.20 at 72 (simulated).
**That leaves no slack** under the limit of 2.2.

With a relay lost at 24 racks, the longest step took 135 ms before the change, and 260 after it: a link that was in the relay waited 200 ms for its repeat. A link that rode is now
repeated after 100 ms and its way's timeout, and the longest step takes 159 ms (simulated, one seed).

## What went wrong
I took a message in a relay for any other late message. But a paused relay keeps it for far longer than a connection does, and outlives both of its ends. A second reading found two wrong answers,
which the random runs had missed:

| a link waited in a paused relay | what it did | now |
| --- | --- | --- |
| until its record's erasure was compacted | Erased data could be read again. | It says how many erasures its home knew of. |
| through a restore | Its attempt had been given out again, and the tag showed the lost record's data. | It names its incarnation. |

## The rules in detail
As they stood when links began to ride through relays.

### Records with tags on other shards
1. The home primary sets the record aside, and starts an *attempt*: it has a link put in each other shard. It asks again after 200 ms,
   and at once when that shard has a new primary. A repeat gets the claim of the open link, and writes nothing. A shard that
   is overloaded or full says so, and the append is refused for that reason.
2. When all links are ordered, it checks the request ID and the condition again, and appends the record.
   Its hints name the attempt.
3. Each replica with a link learns from those hints, cut by cut, that the record is not ordered yet, or what
   its number is. If hints are missing, the primary asks the home shard's replicas in turn, with only a few questions open at each. Followers ask much later.
4. The link's primary logs the *outcome*: the number, or that the attempt was given up.

A loop's primaries have only about a thousand links of batches under way, a share for each shard that they go to. Further batches wait their turn, and
`storage_queued_batches` counts them. An append with no more links than one record can have passes them.

Only the attempt's own primary, or a replica that holds all of its ended epoch, says that it was given up.
A link stands at its record's number. A paused home shard orders nothing, so its links delay no read, unless the hints of its last ordered entries
are missing. Then reads of those links' tags wait until one of its replicas answers.

A home's replicas answer from their *kept outcomes*: the numbers of their records that have links. Checkpoints, new replicas and backups get them, so
they outlast the records. Now and then a replica asks the other shards up to which record their links are closed, and drops those. A link's replica
trusts a "no" from one that has dropped some only once it has caught up with that moment itself. `models/links.pml` modelled this, until [the outcomes moved to the metalog](outcomes-in-the-metalog.md).

A condition waits for its tag's undecided links, and a hold of only a new tag counts as one. When two conditional appends wait for each other's links,
the younger gives its links up and tries again. It keeps its age, so it can't starve.

### The way between shards
Any shard may have links in any other. So that a storage loop doesn't have every other as a peer, a large cluster sends these
messages in frames that flow anyway:

```
 home's primary ──▶ a relay ──▶ its gateway to the other group ──▶ link's primary
```

The loop takes a relay that it is answering in that turn, or else its own. The relay takes the member of the group that last answered it, so it
passes a failed gateway by as soon as its engines do. An answer goes the same kind of way as its request.

| message | way |
| --- | --- |
| a link, the news that its attempt was given up, a question about closed links | through a relay |
| a repeat, and a question about an outcome | directly, so a lost relay or gateway costs one timeout |
| the links of a large batch, and a record of over 16 KiB | directly, since they fill frames of their own |
| within a group, or in a small cluster | directly |
