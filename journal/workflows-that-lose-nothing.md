# The cluster's part in workflows that lose nothing

Trying workflows as a new user would gave a dozen scripts that each showed a loss, a stall or a leak. This is what the cluster does about them. Figures are measured on a 32-core VM
that was busy with other work, unless they say otherwise. An option without one was weighed on paper.

## A signal that comes too late
All four ways to send one acknowledged a deposit to a closed account.

| option | verdict |
| --- | --- |
| The sender reads the result first, and appends with a condition. | A token that may only signal can't read, and many senders would conflict with each other. |
| The sender appends, and then looks for a result with a lower number. | The same token can't be told, nor a plain `curl`, and the record lands after the result. |
| The primary refuses it. | Chosen. It checks the ID first anyway, and one more lookup decides. |

The rule goes by `hold_if_new`, which every documented way of signalling sets, so a program that merely uses such IDs is left alone. The first idea was to refuse every note after the result. Then a child
under an older SDK could never have ended once its parent had.

A trim takes the result too. Refusing only if the tag's *last* record is trimmed leaves a hole: a twin's late step follows the result, the trim falls between them, and each accepted signal then
keeps the tag alive for the next. So any trimmed record counts unless the tag is held, and a checkpoint holds it.

Refusing a child's note to an empty tag looked right, and is unsafe: a primary that is cut off may not have seen the parent's start, and the child would tell nobody. Such a note is taken, and holds nothing.
For the same reason an engine takes a fence before it says `ended`.

## An erased child
An erasure is no record, so nothing woke anybody, and it destroys the child's only pointer to its parent.

| option | verdict |
| --- | --- |
| Refuse to erase a workflow that hasn't ended. | An erasure must not wait for a function that is broken. |
| The erase call cancels first. | Three clients or the engine would need a chain of reads and appends, under a token that may have only the admin right. |
| A parent polls. | A call every few seconds for each waiting parent. |
| A suspension lists the children. | An erasure between the run's read and its suspension is missed, and a wide fan-out makes each suspension large. |
| The child's row has its parent, and dispatchers read the metalog's erasures. | Chosen. The word to the parent is a note, so the usual rule covers the race. |

A first design kept what was owed to parents beside the table, and held saving back until it was paid. Making *lost* a state of the row needed no such gate. The table now hashes by the tag's key, since that is all
that an erasure names, and has the start's whole number, so an old erasure leaves a later workflow of that ID alone.

The random test erases children under all faults, and expects their parents to end. It failed at seed 11, where the notes had been trimmed before any dispatcher held them. There the parent's own run sees the tombstone, as the SDKs' do and the
test's function didn't. It does now, and 300 seeds pass.

## A child that no table has
One case stayed open, and seed 2 showed it under clang: a parent has suspended, nobody holds the notes of its child's partition, and a trim and the erasure both come before a dispatcher does.
A table of version 1 has the same hole, since it lacks parents. An erased tag's own reads show no further tags, so only the parent's history still links the two.

| option | verdict |
| --- | --- |
| A census calls all of its partition's workflows. | It did. But the parent's partition may be whole, or have had its census long before. |
| A child's start holds the notes. | A cluster without functions would keep all later notes for good. |
| Look for parents only once an erased tag is found among the held. | A forced end or a release takes the child off that list. |
| A census reads the round of every held workflow, in any shard. | Chosen. A live child is adopted with its parent, and the parent of any other is told. The table is saved only afterwards, so a crash repeats it. |

Each dispatcher's census now costs two reads for every workflow of the cluster, where it took one for each of its own. It happens when a partition has no table to trust: at an upgrade from version 1, or after a time without functions.

The same search showed two more holes. A workflow that had just begun a round, and whose start was trimmed, looked like one that its own process runs. Its checkpoint now says `started`. And one that was erased before
anyone read its start kept its hold. A read by ID fails only if that record is erased or the tag is trimmed, so two of them tell a workflow from a tag that merely had a signal.
They can't once a checkpoint has let its start be trimmed. If no table has such a workflow either, its tombstones stay held, like those of any erased tag.

## Notes that are forgotten
A third random run takes all functions away now and then. At seed 53 two workflows never ended: the table had outlived its notes, and `--forget` had left no gap to see. Retirement had tried to prevent that with a last
record in the notes, which doesn't help if it stops halfway, or spares a table's newer hold. Ordering the releases would not cover a release by hand, nor a dispatcher that was only paused.
So a reader checks that the tag still remembers something from before its position: after loading a table, and after a page that failed or took over 2 s. The last record is gone.
About one seed in 150 then still failed: a table's tag was forgotten while its pieces were being read, and the reader took the first few for all. It now insists on the last piece.

## Believing a function
A 410 dropped a workflow, and a restored copy has the same keys. Naming the log's incarnation in each call would catch copies only, and only with new SDKs. Reading the history catches every cause, and is done only after a 410.

Any suspension ended the current call, also one by the run that a gateway had given up. That run and the new one each got a successor. A token in the suspension would tell them apart, but waiting for the open call's
answer needs no change of the SDKs. The price is that a workflow whose answer is lost without a reset waits for the timeout.

## Failing workflows
Retries and wake-ups shared a queue, and a failure keeps its place for 100 ms: a healthy workflow took 9 s beside 5,000 failing ones. Strict priority would starve retries under steady load, and would not help
against retries that hang. With two queues that take turns, and a quarter of the places closed to retries, it takes 0.17 s (once). A burst of *first* calls that fail still takes its 100 ms each.

Recording an error only at powers of two would hide a new one for hours. Recording it once it repeats fails on pages that show the minute. So words with digits don't count, and three new errors between two powers is a hard bound.

## Beats
Two beats a second from each dispatcher kept 350,000 records a day in an idle cluster of two. Slower beats would still grow the log, and slow each takeover. But a death matters only when the dead one has work, and that
follows from the log: a note or an erasure past its last beat, or its timer. Now an idle cluster adds none. A takeover from idleness begins up to 1.5 s later (computed), and `metalog status` can't tell that idle dispatchers have died.

Releasing their tags at the last one's stop would have cost every full restart its tables. A roll call by engines without functions would have released them under a dispatcher that was only paused. An engine that finds its own name in the last beat knows more.

## Tags that nobody started
A row for each signal to an unknown ID would be cheap to list. But a release makes no note, so the row would stay, and so would those of programs that only use such IDs. The list reads the held tags instead. With 200,000 workflows that took it from
0.6 to 0.8 s to 3.1 to 3.6 s on 8 cores, unless a state was given. The pages came one after another. Now all shards are listed at once, and on 3 cores it takes 1.5 to 1.6 s against the last release's 0.5 to 0.7 s (three runs by turns).
The rest is the storage nodes' lookups for each tag. A mark in the table for "no signal has come early" would spare them, but only for workloads that have none.

The same walk finds the workflows that no table has. Before that, the list failed after one start without functions, and after a trim with `--forget` it was silently short.

## libcurl
| CPU of the calling thread for a small POST, 64 at once on loopback, three runs | µs |
| --- | --- |
| Boost.Beast, as the dispatcher uses it | 11 to 13 |
| libcurl 7.88, `multi_socket` on epoll with reused handles | 35 to 39 |

The two calling threads are the dispatcher's limit, and the difference would double their work in the real benchmark (extrapolated). Debian's build also brings some 30 shared libraries to a binary that needs only libc. Beast parses and OpenSSL verifies, so ours is only the policy, and that
was compared with curl's: the cause of a bad certificate, partial chains, ALPN, the `Host` header, `.localhost`, keep-alive probes, a 408 on an idle connection, and new lookups each minute. Still missing are proxies, HTTP/2, a cache of lookups,
and curl's patience with malformed answers. As in curl, a redirect isn't followed: it could carry a configured secret elsewhere.

With all of this, `bench/machine/wake.py --workflows 200000` on 8 cores gave 24,000 to 30,000 calls a second, against 22,000 to 30,000 before, in three runs by turns. A row takes 81 bytes, and took 79.

## Smaller things
- A handle was a byte's offset, which bounded a table at 4 GiB. Handles of 64 bits would have cost up to 17 bytes a workflow (computed). Chunks of rows of one size let 32 bits count workflows.
- Some forty tokens could fill an engine's HTTP calls. Only blocking reads hold a place for long, and can be ended without hiding an outcome. A tenant with next to nothing now ends one of the largest tenant's.
- A sleep can still end late by the log's lead, if most sequencers' clocks were ahead and a longer outage follows. Both cures that were weighed can end it *early*, which is worse. With the dispatcher's clock as a second witness, one slow machine
  that hosts the function too is enough. With the lead kept in the metalog, it takes clocks that were set back, and are put right during the outage.
  No rule can do both. Clocks go back by L, a sleep begins, and after an outage they read T later. Either they were put right and the outage took T, or they went wrong and were put right during an outage of T − L.
  Every process sees the same in both. So the sleep stays late, by at most L, and a story holds it to that.
- A forced end wrote no `untaken` record, so `show` said that every signal had been taken. Only a replay knows which were. It now has the last suspension's count, and all later signals.
