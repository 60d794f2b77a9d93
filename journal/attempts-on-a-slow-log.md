# An attempt's timeout on a slow log

A client with several endpoints gives a call's first attempt one second, in case that engine is cut off. An append's next attempt finds the first one's record, so nothing is lost. But a commit and a `take` undid their work when their attempt had ended, and the next attempt met the debris. So [transactions never committed](bugs/clients/second-endpoint-stops-transactions-on-slow-disks.md) on slow disks, and [a `take` came back empty](bugs/clients/take-finds-no-job-after-a-short-stall.md).

| option | verdict |
| --- | --- |
| Give these calls all the time that is left | An engine that is cut off still answers pings, so the call would fail and never move. |
| Send both times, and let the engine use the short one until it writes | It needs a new field, in three clients, which engines of 0.6.0 refuse. |
| Have the engine answer late once it is writing | It doesn't know when the client gives up, and would lease jobs to nobody. |
| Have a repeated `take` wait for the first engine to give the job back | That depends on a clock, and on that engine. |
| Let the next attempt find the first one's work, as an append's does | Chosen. It is in the engine alone, so it mends old SDKs and HTTP too. |

## A commit
Once it has begun to write, it goes on. The SDK's next turn finds the operation by its ID. A commit was always safe however late it came, so only the outcome of its timeout changes, to `unknown`.

That alone didn't mend the case, which I had expected. The SDK's own next turn met the open offers, waited 50 ms, and aborted them. A commit with a key in another shard takes two appends, and the fence overtakes it. So on slow disks any writer aborted any transaction.
A writer must wait in proportion to the log's speed, and has to learn that first:

- An average of the engine's recent appends would let one throttled tenant slow down the others, and a fresh engine has none.
- A note on the key takes one append's time. But each waiter's note wakes the others, and breaks their conditions.
- A release of nothing takes as long, in the key's own shard, and makes no record. So after the 50 ms a writer times one, and waits three times that, for 15 s at most. On a quick log an abort comes a few milliseconds later than before.

## A `take`
A lease has a mark: a hash of its call's ID, plus its attempt's `upto`. That fits into 64 bits which a lease didn't use, so no format changes. An engine of 0.6.0 keeps them or clears them, and either is safe.

- An attempt that finds its own mark may be a stray, whose caller has the job. It is told to take a new date, which only a caller that still waits can do.
- An attempt that finds the mark of a lower `upto` knows that the caller never accepted that answer. It gives the job back and leases anew, in one round. The first engine's own giving back then names an old delivery, and does nothing.

So a lost answer no longer costs a job its lease's time and an attempt either. A mark of 32 bits was the first idea, but with 4,096 leases one `take` in a million would have stolen another's job.
Now a first attempt can't steal, and a repeated one does so with a chance of 2^-40 for each leased job. That delivers the job twice, which a queue may do.

Trims, erasures and restores change the value as a whole, marks included. An extension ends the mark, which is right, since only a consumer that has the job can extend it.

## The clients
No attempt ever got more than four seconds, so a lease that takes longer to write could never be delivered. After three failures, an attempt now gets as long as its call has been trying. Doubling without a bound would have let a few quick refusals end the failover for that call.
With the default timeout of ten seconds this changes next to nothing.
