# The first function stopped a cluster with many engines

**Found by:** A model that wrote none of the product, on the real programs of 0.6.0.

**How it showed:** With 220 engines and 2,048 shards, no append succeeded after the first function was registered, or after a start of all nodes. Two sequencers each used a whole core, and grew to 2.1 GiB.

**Cause:** Each dispatcher asked the leader for the whole status, only to learn the cluster's version. Its engine repeated that ten times a second, and the leader computed a status for each copy as it read it. So a long turn made the next one longer.

**Fix:** There are three rules.
- Few engines ask the leader. A dispatcher has the version from its own engine. Only one that has a seat, or could take a free one, probes the shards and asks whether they are down.
- The wait before a command's repeat doubles, from 100 to 800 ms.
- The leader computes one status for all who wait, and paces computing and sending by its size. It ignores a repeat of any command whose answer is waiting for a commit.

A cached status was rejected, since `DatedChange` and the check for spare replicas rely on a status from after their request.

**What else grew:** `METALOG_ENGINES=600 METALOG_SHARDS=200 build/bin/dispatcher_test --gtest_filter='ManyEngines.*'` prints counts. Those, a profile of that run, and reading showed these.

| what | grew with | now |
| --- | --- | --- |
| Every engine beats once as it starts. For each beat, each engine gave each pool all the members. | engines cubed, times functions | Pools leave out members that have no seat and no bid. |
| Each engine read the book of loans for each member that fell silent. | engines squared | Only those with a seat do. |
| While a shard was down, each engine read all shards each second. | engines times shards | The same. |
| A status compared each engine with each that the file names, twice. | engines squared | It looks them up. |
| Each engine reads each of those first beats. | engines squared | Unchanged. It is 600 small records for each engine, once. |

Simulated, with 600 engines, 25 relays and 200 shards:

| scene | until a workflow has ended | requests to engines | commands to the leader |
| --- | --- | --- | --- |
| the first function | 161 ms | 16,706 | 0 |
| all start again | 69 ms | 8,543 | 0 |
| the leader dies | 9 ms | 107 | 0 |

The simulator charges nothing for computing, so these times leave it out. That run took 210 s of a core before the pools were mended, and 62 s after. With 24 engines and 4,096 shards, the first function made 118,933 requests and no command.

On real processes, the case's 250 nodes shared six cores of a machine with a load of 150 to 250. Before the pools were mended, one run served after 5 s, and one not within 50 s, with the engines busy and the sequencers at 50 to 95 MiB. After that, it served after 24 s, and after 11 s with `--restart`. The engines still used two to three cores meanwhile, in part for reading beats. If the active dispatchers are silent for 1.5 s, all that stand by beat, so a stall brings that square back. Spreading those beats over time is untried.

**How it meets other features:** The version is taken after each strong read of the registry, so it is at least that of any function's record, and follows an upgrade within a second. A restore makes a new dispatcher. A repeat that is ignored has the token of a command that will be answered, and if that answer is lost, the next repeat is served.

**Cost:** A command whose copies were lost may take up to 800 ms longer. An engine that is cut off from a shard finds that out only once it has a seat, and then keeps it for a few seconds.

**Test:** `ManyEngines.*` and `ManyCommands.*`, and the case `first-function-stops-a-cluster-with-many-engines`.
