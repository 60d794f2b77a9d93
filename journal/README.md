# The journal

Each entry records one design decision: the problem, the options that were tried, what failed, and why one was chosen. An entry describes the code and
the figures of its own time, and later entries may replace it. For today's product, read [the manual](../README.md#documentation). Older entries use
[some words that have since changed](layout-and-names.md#old-words-and-new).

[The bugs](bugs/README.md) have an index of their own.

## Start here
- [prior-art](prior-art.md): What limits Scalog, Boki and IndiLog, and how this design answers each.
- [own-consensus](own-consensus.md): Why the sequencers don't use a Raft library: a disk may come back old or empty.
- [way-of-a-step](way-of-a-step.md): Where a step's time goes on many machines.
- [layout-and-names](layout-and-names.md): The source layout, and a table from old words to new ones.
- [the-manual](the-manual.md): What belongs in the manual, and where its detailed rules went.
- [following-the-manual](following-the-manual.md): Where a newcomer stumbled while deploying, upgrading and operating 0.4.0, and what was mended.

## Ordering and failover
- [cut-timing](cut-timing.md): Whether cuts follow a fixed interval or each other.
- [freed-blocks-and-cuts](freed-blocks-and-cuts.md): Append latency from freed disk blocks, the pace of cuts, and shared cores.
- [failover-timing](failover-timing.md): When to suspect a primary or a leader, and the stalls that clients see.
- [slow-nodes](slow-nodes.md): Taking duties from a node that is slow but alive.
- [weak-machines](weak-machines.md): Telling a weak machine from a full one.
- [suspicion-among-many](suspicion-among-many.md): Avoiding false suspicion when a node has many peers.
- [who-can-reach-whom](who-can-reach-whom.md): Finding a node that is up but can't be connected to.
- [whole-fences](whole-fences.md): Serving through a relay that reaches only the leader, and finding the one quick relay.
- [forgetting-epochs](forgetting-epochs.md): Keeping the metalog's table of epochs bounded.
- [failure-domains](failure-domains.md): Why an absent domain's replicas aren't rebuilt in the others.
- [folders-names-and-lives](folders-names-and-lives.md): Detecting a swapped folder, a name in use twice, and a restored history.
- [consent-of-all](consent-of-all.md): Why one or two sequencers wait for every storage node, and how an operator excuses one.
- [newcomers](newcomers.md): One rule for quorums, in which a replica that has never caught up doesn't count.
- [room-for-moves](room-for-moves.md): A copy begins only where it fits.

## Storage
- [log-block-checksums](log-block-checksums.md): Why the log checksums blocks and not batches.
- [log-group-commit](log-group-commit.md): When the log writes, and what its memory costs.
- [log-drafts](log-drafts.md): Syncing a quiet log without padding every block.
- [what-delays-a-sync](what-delays-a-sync.md): The causes of slow syncs.
- [tag-index](tag-index.md): Why the index has its own files and not RocksDB's, with measurements.
- [one-index-in-memory](one-index-in-memory.md): One structure in memory for pending and ordered records.
- [bits-for-request-ids](bits-for-request-ids.md): Why a new request ID of an old tag seldom costs a read.
- [depth-of-reads](depth-of-reads.md): How many reads the log has in flight while it writes.
- [memory-from-the-machine](memory-from-the-machine.md): Sizing the caches from the machine, and borrowing what it can spare.
- [deep-index](deep-index.md): Mending bad pages from parity, and bounded memory for trimmed tags.
- [deep-job](deep-job.md): Measuring the main job on a log far larger than memory, and the figures of 0.5.0.
- [tag-pages](tag-pages.md): A cache on disk that keeps each live tag's records together, and what its design missed.
- [lazy-pages](lazy-pages.md): A page catches up once before its records leave memory, and where a held step's time goes then.
- [following-the-deep-rate](following-the-deep-rate.md): Where a deep step's time goes, what was cut, and what stands in the way.
- [page-store](page-store.md): How the files and the table of tag pages survive a restart, lose erased data, and give up their room.
- [gaps-in-pages](gaps-in-pages.md): Why long histories never got a whole page, and the one rule that gives them one.
- [pages-short-of-room](pages-short-of-room.md): Why pages at their limit answered few resumes, and what keeping them costs.
- [passes-that-wait](passes-that-wait.md): A costly pass over the held tags takes only the stretch of which little is still held.
- [one-sweep](one-sweep.md): A pass over the held tags sorts its work on the disk, and so reads the log once.
- [ten-million-tags](ten-million-tags.md): What walked all held tags or grew with them: lists, the census, purges and the rests between passes.
- [less-than-a-head](less-than-a-head.md): What pages can save where a tag gains few records while it is in memory, and what the mirror could send instead.
- [held-shipments-by-turns](held-shipments-by-turns.md): Every run of the held loads and the peak beside 0.6.0's, and the targets that were missed.
- [warm-failovers](warm-failovers.md): How pages reach a successor, and how a gateway's fetches reach pages.
- [a-deep-loop](a-deep-loop.md): 220M records in one loop, killed, damaged and resumed, and what follows for 30 TB.
- [wider-id-hashes](wider-id-hashes.md): Keeping 64 bits of a request ID's hash, without indexing old logs again.
- [cpu-of-storage](cpu-of-storage.md): What a step costs in storage beside the floor, and what each change gained.
- [a-cheaper-pass](a-cheaper-pass.md): A pass that looks nothing up for a released tag, and why held runs still wait for the disk.
- [why-held-runs-stall](why-held-runs-stall.md): What a held step reads and writes, a disk that slows down as a log grows, and changes that didn't help.
- [hashes-and-held-steps](hashes-and-held-steps.md): A missing vector instruction, why tags keep SHA-256, and why held steps were dear.
- [batches-keys-and-longer-turns](batches-keys-and-longer-turns.md): Why longer turns made a step cheaper and batches hardly did, and what many shards cost.
- [storage-turns](storage-turns.md): Making a storage loop's turn cost only what changed.
- [ordered-only-answers](ordered-only-answers.md): Why replicas answer with ordered records only.
- [cold-reads](cold-reads.md): Serving a flood of reads from disk after a power cut.
- [pacing-a-catch-up](pacing-a-catch-up.md): Rebuilding a replica under load, at a pace that its peers can spare.
- [salvaging-the-metalog](salvaging-the-metalog.md): How sequencers with damaged files mend each other, and overwrite nothing.
- [interrupted-moves](interrupted-moves.md): Kills and full disks amid moves, rebuilds and boots, in the simulator.
- [witnesses](witnesses.md): One more sync for each cut, so that a lost end of the metalog halts storage.
- [panel-of-witnesses](panel-of-witnesses.md): Witnesses that keep the entries, so that the cluster mends that loss, with no further sync in a row.
- [sound-shards](sound-shards.md): Witnesses that stop no sound shard, bear slow and damaged disks, and lose no confirmed command.
- [packing](packing.md): Rewriting segments without the shards that have moved away.
- [errands](errands.md): An engine that misses a function has another make its calls.
- [object-terms](object-terms.md): The fences' offset and the offers' key, in the metalog.
- [outlines-and-remnants](outlines-and-remnants.md): Mending open segments, and keeping what follows a lost one.
- [rolling-upgrades](rolling-upgrades.md): The cluster version, and how formats are pinned.
- [the-drill](the-drill.md): Why a cluster at 60% of its peak never made up for a restart: steady tenants, paced moves and a warm-up.
- [destroying-nothing](destroying-nothing.md): Every place where a node deletes data of its own accord, and the one rule for them.
- [purging-by-filters](purging-by-filters.md): A purge reads only the segments whose filters match, and the scrub keeps to a period.
- [repair-in-place](repair-in-place.md): A lost segment is only many bad blocks, once its table has a copy.
- [read-only-boot](read-only-boot.md): Why a loop writes nothing until the metalog has told a torn write from a loss.
- [reading-back](reading-back.md): Nothing goes before a peer has read its own copy from the disk.
- [refilling-a-full-loop](refilling-a-full-loop.md): Getting room back from segments that shards share.
- [large-records-and-pages](large-records-and-pages.md): Reading large records within a page's limits.
- [whole-log-scans](whole-log-scans.md): Merging the shards into one scan.
- [hot-tag-backlog](hot-tag-backlog.md): Keeping a backlog on one tag cheap.
- [outcomes-in-the-metalog](outcomes-in-the-metalog.md): Cuts name the linked records, so a paused shard stalls no other's reads and a busy shared tag is cheap.
- [links-that-ride](links-that-ride.md): Carrying the messages for records with several tags through relays.

## Trims, holds, erasing and backups
- [readers-and-forgetting](readers-and-forgetting.md): One rule by which no reader skips forgotten records in silence.
- [retention](retention.md): Who decides what is deleted, and by which clock.
- [room-for-a-trim](room-for-a-trim.md): Trimming on a disk that has no space left.
- [dead-shards](dead-shards.md): Freeing space while a shard is down.
- [strays-and-trims](strays-and-trims.md): The first rule that kept refusals true through a trim, since replaced by dates.
- [dating-appends](dating-appends.md): Stopping a delayed append from landing twice after a trim.
- [chosen-ids](chosen-ids.md): Remembering the IDs of signals, operations and workflows for a day, and giving two clusters' steps different keys.
- [window-of-request-ids](window-of-request-ids.md): Keeping an ID taken for a while after its record, in place of freeing it at an exact instant.
- [late-calls](late-calls.md): The same for erasures, trims, releases and workflows' calls, and erasing in bulk.
- [holds](holds.md): Keeping a tag past the retention.
- [what-a-hold-owes](what-a-hold-owes.md): The room that small held tags' copies and releases need.
- [kept-repeats](kept-repeats.md): Asking the further tags before a repeat gets a verdict, or sends its data.
- [whose-hold](whose-hold.md): How a shard knows a workflow's tag once its input is gone.
- [erasing](erasing.md): Removing one tag's data from every disk.
- [backup](backup.md): Copying a running cluster, and restoring it onto other nodes.
- [what-a-restore-keeps](what-a-restore-keeps.md): Erasures, fences and restarts after a restore, leaving cluster version 1, and five refusals.
- [restore-identity](restore-identity.md): Telling a second restore from a host that is restored late.
- [continuous-backup](continuous-backup.md): Streams into a bucket, a restore to any second, and erasures that reach it.
- [standby](standby.md): Ordinary storage loops that follow the bucket, and a handover through it.
- [safe-stops](safe-stops.md): What the cluster needs to go on, and how `status` and `probe` know it.
- [kubernetes](kubernetes.md): One StatefulSet, zones by volumes, and what its probes wait for.
- [one-owner](one-owner.md): One chain of steps says which copy of a cluster owns the backup, and which history is real.
- [copies](copies.md): Streams with no pace, what proves a backup, and deleting what no sweep walks.
- [one-cut](one-cut.md): Ending a backup at an exact cut while erasures never let up.
- [open-bugs-of-the-log](open-bugs-of-the-log.md): Options for the bugs of the log that are still open.

## Engines
- [engine-index](engine-index.md): How an engine learns that a tag has changed.
- [engine-cache-misses](engine-cache-misses.md): Why an engine's time went on cache misses.
- [bundles-and-no-cache](bundles-and-no-cache.md): Sending requests in bundles, and removing the engine's tag cache.
- [a-batch-in-the-engine](a-batch-in-the-engine.md): Why an engine still keeps a slot for each request, and its profile beside the floor's.
- [room-at-gateways](room-at-gateways.md): Relays leave a gateway that has no room.
- [growth-on-real-machines](growth-on-real-machines.md): Three times the machines, and what limits them.
- [hints-at-scale](hints-at-scale.md): Sending hints of new records only where they help.
- [engine-hedging](engine-hedging.md): When an engine asks a second replica.
- [engine-overload](engine-overload.md): Holding requests back under overload.
- [who-starves-in-an-overload](who-starves-in-an-overload.md): Why equal clients got unequal windows, and why the line at the disk stays narrow.
- [flooding-clients](flooding-clients.md): Keeping one client's flood from slowing the others.
- [a-floods-backlog](a-floods-backlog.md): Letting new calls pass what a flood has left.
- [admission](admission.md): Ending an overload with its cause, fair shares for tenants, and storms of reconnections.
- [one-scheduler](one-scheduler.md): Weights for tenants, lines in storage and a share for copies, and why a wait for a core must not slow clients down.
- [a-full-host](a-full-host.md): Longer pauses for loops that wait for a core, floods' backlogs and storms of reconnections.
- [moves-on-full-hosts](moves-on-full-hosts.md): Longer pauses and a higher floor while replicas move, and the drill's whole runs of 0.6.0.
- [load-is-no-failure](load-is-no-failure.md): Why floods, pauses and slow links passed for failures, and a node with a wrong MTU for sound.
- [stalls-in-a-flood](stalls-in-a-flood.md): The priority inversion behind needless failovers, short turns for a quiet tenant, and why TLS sessions aren't resumed.
- [quotas](quotas.md): Who counts a tenant's calls and bytes, and who refuses.
- [tenants](tenants.md): Bounding what one token can take of an engine.

## Traffic and large clusters
- [pacing-the-index](pacing-the-index.md): The tail at 750,000 steps a second, and one machine's peak.
- [pacing-turns](pacing-turns.md): How a busy loop batches its work.
- [frames](frames.md): Pacing writes to a peer by the measured round trip.
- [peer-health-and-credits](peer-health-and-credits.md): One table of peers' health, and flow control by credits.
- [slow-receivers](slow-receivers.md): Why repeats drowned a slow leader, and the rule that prevents it.
- [conflicts-with-records](conflicts-with-records.md): Returning the missing records with a conflict, so that a step's calls can overlap.
- [an-engine-for-each-rack](an-engine-for-each-rack.md): Gateways and riding reports for an engine that has no relay.
- [rack-trials](rack-trials.md): What shortens a step on 18 racks, and why the aim is out of reach there.
- [where-the-time-goes](where-the-time-goes.md): A step at full size beside the limit, by phase, role and machine, and what was done about it.
- [keeping-step](keeping-step.md): Where a read waits in a large cluster, and engines that take their turns from their relay.
- [relay-shapes](relay-shapes.md): What limited 0.1.0 on separate machines.
- [full-size](full-size.md): The bottlenecks on the way to 600 engines.
- [doors](doors.md): Gateways, which thin the mesh between relays and storage.
- [hubs](hubs.md): A tree between the relays and the sequencers.
- [grid](grid.md): Partner relays, which bounded the peers of relays and storage loops, and have been deleted.
- [hot-fetches-at-relays](hot-fetches-at-relays.md): Merging the reads of a hot tag at a relay.
- [going-past-relays](going-past-relays.md): When engines may bypass a silent relay.
- [searching-for-collapses](searching-for-collapses.md): Finding states in which a cluster keeps itself overloaded.

## Hosts, connections and security
- [disk-and-socket-plumbing](disk-and-socket-plumbing.md): io_uring or threads, and Unix sockets or TCP.
- [shared-memory](shared-memory.md): Shared memory between a client and its engine, and between loops.
- [busy-polling](busy-polling.md): Staying awake for a lone request.
- [healing-connections](healing-connections.md): Recovering connections quickly after a partition.
- [faster-tls](faster-tls.md): What TLS costs, and what lowers that.
- [changing-the-secret](changing-the-secret.md): Changing the secret of a running cluster.
- [real-hosts](real-hosts.md): Keeping a node going when its host stalls, and packaging it.
- [assumptions](assumptions.md): What the code assumes of the system and its libraries.
- [one-admission-for-calls](one-admission-for-calls.md): Every call of the API passes one admission.

## Clients and workflows
- [cheaper-objects](cheaper-objects.md): Where a key's operation and a job spend their CPU, what halved that, and many jobs in one call.
- [one-reducer-in-a-turn](one-reducer-in-a-turn.md): Why only callers with the same code run each other's operations, and what that costs a hot key.
- [attempts-on-a-slow-log](attempts-on-a-slow-log.md): How a commit and a `take` outlast the timeout of their first attempt.
- [the-logs-time](the-logs-time.md): Why idle times and schedules take "now" from a record, and not from an engine's clock.
- [sealed-restarts](sealed-restarts.md): Whose word counts when an erasure looks for a workflow's copies.
- [parked-jobs](parked-jobs.md): Keeping jobs that await a retry out of a queue's value.
- [shared-state](shared-state.md): Combining a busy key's operations in the engine, and transactions, queues and locks on top of the log.
- [client-outcomes](client-outcomes.md): When a client may say that an append had no effect.
- [clients-on-real-hosts](clients-on-real-hosts.md): Clients under forks, stalls, slow names and slow links.
- [sdks-and-workflows](sdks-and-workflows.md): The design of the SDKs and the workflow library.
- [workflow-replay](workflow-replay.md): Replaying concurrent operations in the log's order.
- [waking-workflows](waking-workflows.md): How the cluster learns that a workflow can go on.
- [answers-and-places](answers-and-places.md): Why the history decides what a run did, and the faults of the search for lost calls.
- [counting-calls](counting-calls.md): How a limit holds through a cold start, and when another prefix's limit takes its calls over.
- [loans](loans.md): How a limit that is far from full costs no suspension, and what that costs after a fault.
- [fair-calls](fair-calls.md): Queues that take turns, places that dispatchers share, refusals and suspects.
- [finding-workflows](finding-workflows.md): Lists under a tenant's token, and registering functions.
- [console](console.md): The web console's library, how it reaches a cluster, and why no other page can drive it.
- [limits-schedules-and-restarts](limits-schedules-and-restarts.md): Where limited steps queue, where schedules live, and what a restart may copy.
- [workflow-handlers](workflow-handlers.md): Runs that the cluster calls, and the comparison with Restate.
- [workflow-ends-and-changes](workflow-ends-and-changes.md): Changed code, signals to ended workflows, and backlogs of signals.
- [cancels-and-claims](cancels-and-claims.md): What a cancel stops, undos, and the record that precedes each call of a step.
- [ending-what-a-cancel-couldnt](ending-what-a-cancel-couldnt.md): First steps, `stop_steps`, failing code and undos in a loop, and why a handler's plain wait stays a limit.
- [cost-of-a-workflow](cost-of-a-workflow.md): Where a workflow's CPU and memory go in each SDK, and why twice the rate was missed.
- [shortcuts](shortcuts.md): How steps in a row pass the replay by, and what still bounds a function's core.
- [workflows-that-lose-nothing](workflows-that-lose-nothing.md): The cluster's handling of late signals, erased children and failing workflows.
- [claims-bind-the-code](claims-bind-the-code.md): A claim is the only evidence of a call.
- [held-tasks](held-tasks.md): What may happen under an asyncio task while its cancel is put off.
- [rules-of-the-replay](rules-of-the-replay.md): One rule each for a copy's doubts, a trimmed ID in a step, a cancel's calls, and a sleep beside a step.
- [restarts-copy-a-prefix](restarts-copy-a-prefix.md): A restart copies a prefix of the history, or is refused.
- [late-api-calls](late-api-calls.md): One rule for late attempts of API calls.
- [bulk-calls](bulk-calls.md): Which workflows a bulk call reaches.
- [values-and-names](values-and-names.md): Storing what a caller hands over as it was at the call, or refusing it.
- [checks-pauses-and-traces](checks-pauses-and-traces.md): The check before a deploy, a step's backoff, and `traceparent`.
- [sandbox](sandbox.md): A cluster for tests, whose clock skips time.
- [versions](versions.md): How a workflow stays with the code that began it.
- [which-path](which-path.md): How `patched` answers for a history that code without the call has made.
- [copies-slices-and-late-schedules](copies-slices-and-late-schedules.md): Erasing a restarted workflow, complete lists among many held tags, overdue schedules, and one `show`.

## Measuring
- [fixes-after-0.4.0](fixes-after-0.4.0.md): What the fixes cost the main job, what their testers found, and which tests became weaker.
- [benchmark-generator](benchmark-generator.md): A load generator that checks every answer cheaply.
- [baseline](baseline.md): The figures of the first working version.
- [final-figures](final-figures.md): The figures of 0.2.0 on one machine, its missed targets, and what most held it back.
- [figures-of-0.3.0](figures-of-0.3.0.md): That release's runs and missed targets, on one machine and on many.
- [missed-speed-targets](missed-speed-targets.md): The figures of 0.4.0, what the window of request IDs costs, and a guide to the attempts at each missed target.
- [capacity-figures](capacity-figures.md): Memory, disk, restarts, long reads and overload, as measured before 0.3.0.
- [cpu-of-a-step](cpu-of-a-step.md): Where a step's CPU and its slowest requests went.
- [cpu-of-the-client](cpu-of-the-client.md): What the C++ client and the load generator spend, and how to measure it on a noisy host.
- [threads-and-load](threads-and-load.md): Why loops aren't merged at a light load.
- [shapes-from-cores](shapes-from-cores.md): Choosing loops and shards from a number of cores.
- [other-paths](other-paths.md): The slowest paths outside the main job.
- [strain-on-one-machine](strain-on-one-machine.md): Faults and floods near the peak.
- [cost-of-correctness](cost-of-correctness.md): What the fixes of 0.3.0 cost in speed, all together.
- [cost-of-the-new-rules](cost-of-the-new-rules.md): What the window of request IDs, claims and the new admission cost together, and the rates of shared state.

## Testing
- [independent-check](independent-check.md): A second checker of the promises, and its results.
- [reading-0.6.0](reading-0.6.0.md): What a second reader found in that release's changes, and what it tried in vain.
- [faults-on-separate-machines](faults-on-separate-machines.md): Both checks under real power loss.
- [judging-erasures](judging-erasures.md): Making both checkers strict about erasures.
- [contradictions](contradictions.md): How 17 disagreements between pages of the manual were settled.
- [cases-that-can-fail](cases-that-can-fail.md): Why a case that breaks down fails, and is no longer skipped.
- [changed-fault-tests](changed-fault-tests.md): A second reading of each fault test that was changed after it failed.
- [reading-the-shortcuts](reading-the-shortcuts.md): A second reading of the fast paths, and a move that let one domain acknowledge alone.
- [tests-under-stalls](tests-under-stalls.md): Making tests independent of the machine's speed.
- [ci-time](ci-time.md): Overlapping the stages of CI, and a faster linter.
