# An engine that misses a function has another make its calls

## The problem
A partition has the workflows of every function. So while engines miss different functions, no assignment of partitions lets all workflows run.

| way | what came of it |
| --- | --- |
| The engine gives up its seat. | Built. Two such engines [stepped down in turn](bugs/dispatcher/two-cut-off-engines-keep-calling-a-healthy-function-twice.md), and each move repeated the running steps of healthy functions. |
| It gives way only to one that misses fewer. | Built. [Workflows stalled](bugs/dispatcher/engines-that-each-miss-a-function-keep-its-workflows.md), and [dead functions spoiled the comparison](bugs/dispatcher/dead-function-keeps-a-cut-off-engine-in-place.md). |
| An owner for each partition and function. | Not built. Each would load the whole table, and an engine that stands by has no places. |
| Only the call moves. | Chosen. It replaces the first two. |

## The design
Orders and answers go through the log, on the shard of the heartbeats. So engines need no connection to each other, and no further credential. The runner uses its own URL, headers and key.
A letter names its receiver's boot, so a restarted engine runs no old order.

An answer's body may quote the workflow's data, and no erasure reaches the dispatchers' tags. So the runner keeps the body, and appends the failure's note itself when the sender asks.

## Costs
Such a call takes two more appends. If its runner dies, the call is made again within seconds, unless it has places and an open claim shows that it uses them.

## The rules in detail, as of 0.6.0

A dispatcher's heartbeats name the functions that it can't connect to, and the others say whether they can. All try that once a second, with a connection on which they send nothing.
If another gets through, it makes those calls as *errands*. Orders and answers go through tags under `$workflows/errands/`, while tables and places stay where they are.
An answer's body never goes there, since no erasure would reach it. The errand's runner records a failure in the history itself.
