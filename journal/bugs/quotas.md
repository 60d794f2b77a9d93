# Bugs in quotas and floods

## api-calls-swell-engines

**Many lists or restarts at once used up an engine's memory**

**Found by:** A model acting as a tester.

**How it showed:** One client made 1,000 calls at once. The engine grew from 17 MiB to the 1,000 at which the case stops.

**Cause:** A call reserved only its own bytes, and nothing counted what its handler gathered.

**Fix:** Such a call [waits for memory](../one-admission-for-calls.md). The peaks are now 82 MiB with lists and 153 MiB with restarts (measured once).

**Test:** `HttpIntake.LargeCallsWaitBehindTheirTenantsAndHoldUpNoOthers`.

## api-flood-outlasts-its-client

**A flood of reads of keys outlasted its client**

**Found by:** A model acting as a tester.

**How it showed:** A client began 6,000 `getMany` of 16 keys and was killed. The engines began 180,000 more reads, and grew to 560 MiB.

**Cause:** Every call queued its reads in the token's session at once, and each new attempt queued them again.

**Fix:** Calls on several keys [wait for memory](../one-admission-for-calls.md) before they read, and leave that line with their caller. The case now shows 40 late reads and 48 MiB (measured once).

**Test:** `HttpIntake.AnAbandonedCallLeavesTheLineButKeepsTheMemoryThatItsHandlerUses`.

## burst-past-a-quota-fails-calls-for-good

**A burst past a rate quota failed a quarter of all later calls**

**Found by.** A model acting as a tester.

**How it showed.** A client with three endpoints made 300 appends a second for 6 s, under a quota of 100, and then 70. Minutes later, a quarter still timed out.

**Cause.** Each refusal made it distrust that engine, and each distrust brought a trial, which the quota charged. The trials took half of the quota.

**Fix.** In all three clients, an engine that has served a call within the silence limit is busy, and not broken, if it says `overloaded`. The client repeats the call there, with no trial.

**Test.** `test_an_engine_that_serves_some_calls_and_has_no_room_for_others_is_not_left` in tests/sdk/test_leaving_engines.py. It covers Python and TypeScript.

## concurrent-prefix-scans-starve-each-other

**Concurrent scans by prefix starved each other**

**Found by:** a model testing ordering and engines.

**How it showed:** Of 2,000 scans for one record each, over 1,000 records of 50 KB, at most a quarter were answered, and the rest timed out. One after
another, all took 8 s.

**Cause:** Scans took no credit, so all their fetches queued at the shards, timed out and were sent again. Each had a replica read a mebibyte. A scan
needs every shard's answer, so few ever had them all.

**Fix:** A scan's small fetches wait for their shard's credit, as reads by tag do, and cost what the replica must read.

**Cost:** An engine loop has about four fetches of a mebibyte under way at each shard (reasoned). All 2,000 scans were answered in 7 s, with 42,000
fetches in place of 120,000 (measured twice, on a busy machine).

**Tried in vain:** Credit at the cost of a plain read. Its first window was seconds of work already, and 79,000 fetches were repeated before it had
shrunk.

**Test:** `StuckReads.AFloodOfScansWaitsInTheEngine` in tests/sim/stories/stuck_reads_test.cc.

## conflicts-escape-the-stored-quota

**Conflicts escaped the stored quota**

**Found by.** A model acting as a tester. No release had this.

**How it showed.** After a trim, a tenant's refused appends filled the disks, though it was over its quota.

**Cause.** [A conflict that asked the further tags](records.md#repeat-kept-by-a-further-tag-is-told-conflict) did so by writing its links.

**Fix.** [The change that caused it](records.md#repeat-kept-by-a-further-tag-is-told-conflict) was taken back, so a conflict sends no links.

**Test.** `Releases.LeaveAConflictWithNoNeedOfItsFurtherTagsShard`, and the case of this name.

## engines-crash-loses-a-quotas-count

**An engine's crash lost a quota's count**

**Found by:** A model.

**How it showed:** An engine was killed just after each of three appends of 1 MiB. The tenant's quota counted none of them.

**Cause:** An engine kept up to 200 ms of its counts only in memory, however large they were. The leader then did the same.

**Fix:** The leader answers a report of bytes only once they are committed. An engine's loop acknowledges at most 64 KiB of a tenant, or 1/32 of a smaller quota, ahead of that answer. Further acknowledgements wait for it.
A report leaves at half of that slack, so a flow of small appends never waits. An engine that is stopped reports all first.

**Rejected:** No slack at all. Every small append would take two commits, and every busy loop would send the leader a report for each. The count still wouldn't be exact, since only the dead engine knew of the appends that it had yet to answer.

**Cost:** Under a limit on stored bytes, appends past the slack take one more commit of the metalog, and up to 6 ms for batching. A wait ends after 2 s or half of the call's remaining time, since a count isn't worth a failed append.

**Test:** `TenantQuotas.ACrashOfAllNodesHidesAtMostTheSlack`, `TenantQuotas.AnEngineThatIsStoppedHandsItsWholeCountOver`, and the case of this name.

## flood-leaves-small-caches-on-the-disk

**With small caches, a flood leaves reads queued at the disk (fixed for scans)**

**Found by.** a model trying floods on four cores, after a scan that [the independent check](../independent-check.md) saw time out for minutes.

**How it showed.** With `storage.cache` at 1 MiB and `storage.recent` at 16 MiB, a cluster carried 50,000 steps a second and 70 pages of a scan. After a flood of 10 s that started 300,000 functions, it carried about as many steps, but
reads had a p99 of seconds and nearly every page timed out. That lasted until the load ended, 70 s later, and stopped at once then. With the default settings the same flood left the scan going, and reads were calm 5 s after it.

**Cause.** `storage_queued_fetches` stood at its limit of 8,192, and `storage.live` was full. By that, the flood's unfinished shipments no longer fit in memory, so their steps read the disk, and the load that goes on leaves
no room to finish them. A page of a scan waits in the same line. That is inferred from the metrics, and wasn't traced further.

**Fix.** Scans wait in the queue of long reads, which gets its turn however full the other is. The tags' own reads stay slow, since their load exceeds the disk. Serving the oldest shipments first would need to know them, and admitting fewer is the platform's choice.

**Cost.** Scans and the later pages of long tags share their turns (reasoned).

**Test.** The story `ColdHerd`, and the case, which failed before and passed after (once each, on a busy machine). It depends on speed, so `ctest` leaves it out.

## flood-outlasts-its-cause

**A flood fails healthy primaries over**

**Open.**

**Found by:** A run of all timed cases.

**How it shows:** With all servers on one core and three times their peak offered, 6 to 33 shards failed over in three runs. Commit 909141d6 had 34, and 0.4.0 had 27. The case's other two questions, [on the flood's rate and its end](../admission.md), pass.

**Cause:** Loops waited for job threads of a lower priority, and a flood's first burst passed for a stall. [Both are mended](../load-is-no-failure.md#failovers-in-a-flood), but this case has yet to be run again.

**Test:** The case of this name is an expected failure.

## forks-from-c-starve-a-connecting-thread

**Forks from C starved a connecting thread**

**Found by:** A model acting as tester. No release had this.

**How it showed:** A call outlasted its timeout for as long as another thread ran one command after another.

**Cause:** [A hook in glibc](workflows.md#fork-from-c-hangs-the-childs-client) held handshakes up for 50 ms after each fork.

**Fix:** The hooks were taken out.

**Test:** The case of this name.

## http-followers-swell-engines

**One large record for many HTTP followers swelled an engine**

**Found by:** a model testing tokens and limits.

**How it showed:** 3,000 HTTP callers waited on one tag, and a record of 1 MiB came. With `engine.memory` at 32 MiB, the engine grew by 120 to 225
MiB. The case allows 80.

**Cause:** A permit for a large page ended when the page was sent, so pages were fetched faster than the HTTP side's 94 sessions took them. Each session
then held a part of one, and kept the room afterwards. After a first fix, `heaptrack` showed 30 MB in connections' queues that counted as 7: a queue was one
buffer, which doubled and never shrank before it was empty.

**Fix:** A tenant gets no permit while more than a quarter of the loop's memory is on its way to it. That counts the other connections' permits, and their pages
whole until they are taken. A queue is now a list of pieces, each freed as it leaves. A client gives the room of a large message back, and HTTP copies an answer once less.
The engine now grows by 63 to 66 MiB (measured four times, on a busy machine).

**Cost:** A C++ client allocates for each page of over 512 KiB, and one tenant's readers of large pages wait for each other's sockets (reasoned).

**Tried in vain:** Smaller bounds alone ([unread-pages-ignore-engine-memory](records.md#unread-pages-ignore-engine-memory)) left 197 MiB, and with the
sessions' room given back, 163 to 182. Counting only unread bytes left 83 to 100. Counting whole pages without the new queue left 85 to 96, and the new queue without that, 89 to 91.

**Test:** `UnreadAnswers.ALargeRecordIsOnItsWayToFewOfACrowdAtOnce`, `Backlog.ArrivesInOrderAndTakesLittleMoreMemoryThanItsSize`, and the case. Its verdict depends on speed,
since a connection counts only for a second after its page.

## http-lists-escape-the-rate-quota

**Lists over HTTP escaped the rate quota**

**Found by:** A model acting as a tester.

**How it showed:** With a rate of 5, one connection made over 2,000 lists in 3 s.

**Cause:** Only what a token's own session did was counted, and these routes use the dispatchers'.

**Fix:** Such a route [is charged first](../one-admission-for-calls.md).

**Test:** `tests/http/test_every_route.py`.

## large-reads-escape-the-rate-quota

**Large reads that began together escaped the rate quota**

**Found by:** A model acting as a tester.

**How it showed:** A tenant with a rate of 100 read 40 pages of 4 MiB at once, every 11 s, which counts as 931 calls a second.

**Cause:** Each read was admitted as one call, and charged for its size only when answered. Most of that debt was then dropped.

**Fix:** The meter is asked again before a page of 16 KiB or more is sent, and refuses it if the loop owes over two seconds. Keeping all debt was the other choice. It would shut a tenant out for minutes after its quota is lowered, or after many loops have each allowed their burst.

A first version also raised the leader's largest debt by one page. At a rate of 5 that is a minute, and about one random simulated run in 250 failed, since its tenant stayed shut out for over 40 s. So a tenant whose rate is below 25 can still read one largest page every ten seconds.

**Cost:** A refused page has been fetched in vain.

**Test:** `TenantQuotas.LargeReadsThatBeginTogetherGetNoMoreThanTheRate`.

## metrics-flood-stalls-http

**A flood of requests for the metrics stalled the HTTP API**

**Found by:** a model testing tenants and limits.

**How it showed:** 5,000 connections without a token each asked for `/metrics` 20 times. A tenant's HTTP appends ran into their timeout of 10 s. After a first fix one still took 1.6 s, as it did beside a flood of `/healthz`.

**Cause:** One probe served all who had asked, but the text was rendered anew for each, in one handler on the API's thread. And each round of that thread served a request of all 5,000, while a
tenant's first call takes a dozen rounds or more. So it ended only with the flood.

**Fix:** The prober's thread renders each text once. At most 64 callers of a thread wait for the metrics or the trace, and further ones get 429. A connection whose request had no valid token waits in a line
before its next, and 16 leave that in a round. The longest append now takes 0.1 to 0.3 s (measured three times, on a busy machine).

**Cost:** During such a flood a real monitor may get 429 too, and waits its turn on a connection that it has used before.

**Tried in vain:** The remaining 1.6 s were first put down to the busy machine, since the control was as slow. The control had the same cause.

**Test:** `test_a_crowd_that_asks_for_the_metrics_at_once_is_bounded` in tests/http/test_monitoring.py, and `Strangers.*` in tests/security/strangers_test.cc, which counts turns and not time.

## quotas-set-together-time-out

**Quotas that were set together timed out**

**Found by.** A model that tried to break [an earlier fix](cancels.md#late-quota-change-undoes-a-later-one).

**How it showed.** Of 500 changes for 500 tenants in one `gather`, up to 311 timed out.

**Cause.** Each depended on the one version of all quotas, so each round had one winner.

**Fix.** The leader remembers when it last changed each tenant's quota. A date fails only if it precedes that, or all that this leader remembers.

At first that needed cluster version 2, so the crowd still timed out until an upgrade was finalized. Now the engine asks in the new way at any version. A leader of 0.4.0 sees only a wrong version in that, so before finalizing a refusal is followed by the old question.

**Cost.** One more question for each such refusal. While a sequencer of 0.4.0 leads, a crowd from a newer SDK still has one winner in each round, which is one reason to upgrade the clients last.

**Test.** `test_one_date_serves_each_tenant_once` in tests/sdk/test_quotas.py, and `test_one_date_serves_many_quotas_before_finalizing` in tests/fixtures/test_old_data.py.

## reads-by-number-swell-engines

**Reads by number took an engine past its memory**

**Found by:** a model testing ordering and reads.

**How it showed:** 30,000 reads by number on 1,024 shards took an engine from 13 MiB past 1,000 MiB within seconds.

**Cause:** That of [the abort with more shards](cancels.md#reads-by-number-abort-engines).

**Fix:** The same.

**Cost:** The same. This flood peaks at 62 MiB (measured).

**Test:** `ScanMemory.ReadsByNumberThatWouldOutgrowItAreRefused`.

## reconnections-outlast-a-restart

**Steps stay uneven after thousands of clients reconnect**

**Open.**

**Found by:** A run of all timed cases.

**How it shows:** With 5,000 TLS clients and servers on two cores, all engines were restarted. The rate came back, but later dipped to 63% of what was offered, and to 75% at commit 909141d6. It was uneven before the restart too. [Earlier runs](../the-drill.md) passed.

**Cause:** Not traced, and the machine's noise isn't ruled out. No fix was tried.

**Test:** The case of this name is an expected failure.

## slow-rate-stops-a-large-backlog-for-good

**A slow rate stopped a large backlog for good**

**Found by:** a model acting as a tester, on real processes.

**How it showed:** Waiting workflows took half of a loop. None of their 50 steps under a rate of one a minute for each customer ran, so they couldn't end and give the space back. The engine logged nothing.

**Cause:** [An earlier fix](dispatcher.md#trim-resets-a-rate-limit) made a slow rate hold its reservation's tag, and such a loop refuses new holds.

**Fix:** The primary exempts the tags under `$workflows/limits/`, which only dispatchers can append to. A dispatcher also logs a reservation that fails. A primary of 0.4.0 still refuses these holds until it is upgraded.

**Rejected:** Appending without the hold after a refusal. A session repeats `disk_full` until its timeout, so each key would wait that long, and a trim would reset the rate again.

**Test:** `Limited.ASlowRateAdmitsStepsWhileNoFurtherTagCanBeHeld` in tests/dispatcher/limits_test.cc.

## unfinished-handshakes-swell-nodes

**Unfinished TLS handshakes took three times what was reckoned**

**Found by:** a model that read the journal for faults left open.

**How it showed:** 4,000 connections without a token each sent nine bytes: the start of a hello that claims 128 KiB. The engine grew by 600 MiB, where hellos of an ordinary size take 162.

**Cause:** OpenSSL makes room for a handshake's message when it has read the size, and has no setting for the hello's. Both ports bound handshakes by number, and reckon 50 to 64 KiB for each.

**Fix:** Until a channel is established it reads the sizes that plain messages claim, across records, and fails at one over 16 KiB. That covers the binary port and HTTPS.

**Cost:** A client whose hello has over 16 KiB is refused. Real ones have up to about 2. The 4,096 handshakes that a node allows still take up to about 250 MiB for 10 s, on top of its settings (reasoned).

**Test:** `Tls.AHelloThatClaimsTooMuchIsRefusedBeforeItHasCome`, and the case.

## unread-answers-swell-engines

**Unread lists of partitions swelled an engine**

**Found by:** a model testing tokens and limits.

**How it showed:** With 200 shards, 30 connections each sent 15,000 `ListPartitions` requests and read nothing. An engine with `engine.memory` at 256
MiB reached 1.1 GiB.

**Cause:** That answer, and those of `ListErasures` and `ListHeld`, were sent with none of the checks that pages get.

**Fix:** All three are admitted, and count against the turn's pages and the connection's unread answers. Past those they are refused as `overloaded`.
The engine of the case reached 245 MiB (measured once).

**Cost:** None (reasoned).

**Test:** The case itself, tests/cases/scripts/quotas/unread-answers-swell-engines.py, whose verdict goes by memory alone. It covers `ListPartitions`.
`UnreadAnswers.Lists*` in tests/sim/stories/unread_answers_test.cc cover the other two.

## census-of-many-shards-never-ends

**With 48 shards or more, no trim gave a tenant its bytes back**

**Found by:** the recorder, minutes after the census began to walk several shards at once. No release had it.

**Cause:** Two answers from one storage loop travel as a bundle, and the leader took only bundles of one.

**Fix:** It takes each answer of a bundle.

**Test:** `ManyShards` in tests/sdk/test_quotas.py. No story can show it, because the simulator's network takes all bundles between nodes apart.
