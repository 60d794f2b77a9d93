# A backlog on one tag costs no more than a backlog on many

## The problem
The hot-tag scenario at 12,500 appends a second to one tag collapsed twice on a saturated machine. Goodput fell to
1,700 to 2,000 operations a second of 25,000, appends waited up to 30 s, and over 20,000 operations failed (measured).
At 2,000 appends a second it had run well.

Reading the code showed one cause. A replica chained its unordered records by tag, and walked the whole chain for
each append (to find its request ID) and each fetch (to find the oldest). After a stall of half a second that is
6,000 steps for each, and every repeated append pays again. I didn't profile the collapse itself.

## The change
Request IDs have a chain of their own, which costs one more store for each record. A fetch stops after 32 records of
its tag, and then claims only what lies below the shard's oldest unordered record. A shorter claim is always safe.

## Result
Two runs after it, on the same shared machine. With the cluster held to 2.5 cores, goodput was 4,400 a second and nothing
failed, but appends still waited up to 21 s. With 6 cores it carried the load. So the machine's load decides more than
this change does, and its own gain isn't isolated.

What remains in the starved runs is repetition: engines sent 89,000 appends again each second, since their timeout stops
growing at 500 ms, and clients retried on top. They now have a [budget](engine-overload.md#a-budget-for-repeats).
