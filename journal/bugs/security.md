# Bugs in tokens, tenants and guards

## append-token-cannot-start-after-a-forgetting

**After a forgetting, a token that may only append can't start a signalled workflow**

**Found by:** The model that fixed [the general case](security.md#append-token-cannot-start-after-an-early-signal), as the limit of its fix.

**How it shows:** The start is refused as `forbidden`, and nothing is lost.

**Cause:** Once storage has dropped what it knew of forgotten tags, it refuses every append with an older date.

**Fix:** The shard refuses a start, which is a batch of `input` and `workflow/start`, as `ended` if its tag has lost a record. That is what the clients read for, so the start needs no old date.
A repeated start of a workflow whose first round is trimmed now gives false for such a token too, and no longer `forbidden`.

**Cost:** One lookup of the tag's marker for each start, which its hold has just loaded (reasoned). An earlier release's servers lack the rule, so they must be upgraded before the SDKs, as the changelog says.

**Test:** The case of this name, `Requests.AStartThatMayNotReadFollowsAnEarlySignalButNoTrimmedInput`, and `tests/sdk/cases/workflow_starts.json`.

## append-token-cannot-start-after-an-early-signal

**A token that may only append couldn't start a workflow that had an early signal**

**Found by:** A model testing the SDKs, by reading.

**How it showed:** The start was refused as `forbidden`, in both SDKs, over HTTP and on the command line.

**Cause:** A start is conditional on an empty tag. After a conflict it read whether the tag has an input, or has lost one to a trim.

**Fix:** If it may not read, it appends again with the oldest date. The shard then refuses it if the tag may ever have had an input.

**Cost:** None for other tokens. It didn't help once the cluster had forgotten tags, so [a rule in the shards](security.md#append-token-cannot-start-after-a-forgetting) has replaced it.

**Test:** The case of this name, `Requests.AStartThatMayNotReadFollowsAnEarlySignalButNoTrimmedInput`, and `tests/sdk/cases/workflow_starts.json`.

## backup-ignores-a-new-secret

**A running backup didn't follow a change of the secret**

**Found by.** a model testing tokens and secrets.

**How it showed.** After the step that retires the old secret, a backup stalled, and failed 60 s later, saying that it couldn't reach the sequencers.

**Cause.** It read the secret's file once, at its start.

**Fix.** It looks at the file every second, as a node does.

**Cost.** None.

**Test.** `test_a_running_backup_follows_the_change` in `tests/operations/test_secret.py`.

## console-cancels-more-than-it-showed

**The console cancelled more than it showed**

**Found by:** a model acting as a tester.

**How it showed:** The dialog said that one workflow matched. Nine others then had a passing failure, and all ten were cancelled.

**Cause:** The request had only the filter and a date, which bounded the workflows' starts.

**Fix:** See [What a bulk call reaches](../bulk-calls.md). It has the counted IDs too.

**Test:** `test_a_bulk_cancel_reaches_only_what_its_dialog_has_counted` in tests/console/test_pages.py.

## console-shows-no-dead-letters

**The console showed no dead letters**

**Found by:** a model acting as a tester.

**How it showed:** An open page showed no jobs and no dead letters after a queue's jobs had all died.

**Cause:** It asked only for the dead letters that had a tag when it was opened.

**Fix:** It always asks.

**Test:** `test_a_queues_first_dead_letter_shows_on_an_open_page` in tests/console/test_pages.py.

## console-signals-another-event

**The console signalled another event**

**Found by:** a model acting as a tester.

**How it showed:** A dialog was opened for `address-checked`. The workflow moved on, and confirming sent `refund-approved`.

**Cause:** A field that nobody has typed in follows its default, and that came from the live page.

**Fix:** Every dialog keeps the fields and the action with which it was opened.

**Test:** `test_a_dialog_keeps_its_fields_while_the_workflow_moves_on` in tests/console/test_pages.py.

## consumers-with-a-token-each-stall-a-queue

**Consumers with a token each stalled a queue**

**Found by.** A model acting as a tester.

**How it showed.** 300 consumers got 88 to 251 of 1,000 jobs in 40 s, and acknowledgements timed out.

**Cause.** [The same as for a lock](state.md#waiters-take-a-lock-from-its-live-holder).

**Fix.** The same. All 1,000 now take 12 s, and no call fails. With one token they take half a second, since only one token's calls share a round.

**Test.** `Waiters.WithATokenEachLeaveTheHolderRoomToRenew`.

## cpp-tls-client-stays-on-a-paused-engine

**A busy C++ client on TLS stayed with a paused engine**

**Found by:** a model testing the C++ and TypeScript clients.

**How it showed:** With 600 reads every 0.4 s, all 15,600 reads of a pause of 20 s timed out beside a healthy second engine. On plain TCP the client
moved after 1.2 s.

**Cause:** A partial write counted as a sign of life. TLS writes at most 16 KiB at a time, so every larger write was partial, though it only reached
the client's own kernel.

**Fix:** Only bytes from the peer count. An engine that is taking a long request in says so with `Progress`. The SDKs go by a backlog that shrinks,
which takes a full socket, and so were right.

**Cost:** None (reasoned). The tests of slow links pass as before.

**Test:** `Connection.AWriteToAPausedPeerIsNoSignOfLife` in tests/client/callbacks_test.cc.

## ended-producers-lock-their-tenant-out

**Producers that had ended kept their tenant out**

**Found by:** A model acting as a tester.

**How it showed:** 718 functions each put a job with a token of their own, and closed their clients. The tenant's next connection was refused.

**Cause:** Each token's gauge kept a session open for as long as the queue had jobs.

**Fix:** A queue has [one gauge, under the engine's own session](state.md#refused-call-removes-anothers-queue-metric).

**Test:** `tests/objects/test_queue_metrics.py`.

## forged-offer-appends-an-empty-record

**A forged offer had an empty record appended to another tenant's key**

**Found by:** A model.

**How it showed:** A tenant's own key had an offer that named `billing/42` and its last number. An operator's `erase --key` of the first key appended an empty fence to `billing/42`.

**Cause:** An offer without [a seal](security.md#forged-offer-writes-to-another-tenant) couldn't be told from a real one of 0.4.0, or of a retired secret, whose commit may be on its way.

**Fix:** From cluster version 2 on, [the metalog has a key](../object-terms.md) that never changes, and the tail at which it was drawn. An engine stamps an offer with it if the token may append to the home. It commits no unstamped offer once it knows the key, and it has applied the metalog through an offer by the time that this is acknowledged. So a later offer without a stamp can never commit, and its home is left alone.
The seal stays, since it lends the engine's own rights, and must end with a stolen secret. Whoever learns the key from a backup gains only this bug.

**Cost:** One more HMAC for a transaction on several keys, and about 30 bytes in each offer. One that is under way while the upgrade is finalized begins again.

**Test:** `tests/objects/test_forgeries.py` and `terms_test.cc`.

## forged-offer-writes-to-another-tenant

**A forged offer had an operator write to another tenant**

**Found by:** A model acting as a tester.

**How it showed:** A tenant appended a state to its own key, with an offer whose home was `billing/42`. An operator's `erase --key` then wrote a fence there and held the tag, so its owner's `if_last=0` failed.

**Cause:** A writer aborted whatever home an offer named, with its own wider rights.

**Fix:** The number in a mark's ID, which was random, is now a seal: an HMAC of the home, its condition and a nonce. An engine makes it only if the transaction's token may append to the home. The ID keeps its form, so no format changes.

An offer without a seal may still be real, if 0.4.0 wrote it or its secret has been retired. Ignoring it could tear a transaction. So its home is read first. If no real transaction can commit there, nothing is written. If it is a key at just that record, the caller fences it with its own rights, which the key's users never see. In the remaining cases, such as a tag with only others' records, the write is refused with the home's name.

The tester suggested that an offer carry its home as a further tag. That was dropped on paper: it would break the commit's condition, cost a link for each key, and show the key's state to the home's readers.

**Cost:** A transaction on several keys checks its token and makes a seal, which is four HMACs.

**Test:** `tests/objects/test_forgeries.py`.

From cluster version 2 on, [a stamp](security.md#forged-offer-appends-an-empty-record) spares the home that fence too.

## forged-parent-in-a-forced-cancel

**A forged parent made the server write to another tenant**

**Found by:** a model testing tokens and tenants.

**How it showed:** A tenant's workflow named another tenant's as its `parent`, with the note `result`. An operator's `cancel --force` of the first
then ended the second. By the code, a census would have sent it notes of loss too.

**Cause:** The parent and the note's request ID were taken from the client's data, and used under the operator's or the dispatcher's wider rights.

**Fix:** The note must begin with `workflow/child/`, and the workflow's start must carry the parent's tag, for which the engine has checked the right.
Once a checkpoint has replaced the start, the parent's own history must have that start, with the note's key as its nonce. A census takes such a
child's parent only from the parent's history.

**Cost:** A forced cancel of a child that has made a checkpoint reads its parent's history, and needs the right to.

**Test:** The three tests about parents in tests/dispatcher/forgeries_test.cc.

## forged-parent-writes-to-another-tenant-through-a-handler

**A handler wrote to whatever a workflow named as its parent**

**Found by:** A model testing tokens and tenants.

**How it showed:** A token for `parcels/` started a workflow whose input named `billing/1` as its parent, with the note `step/charge`. The handler, which serves
both prefixes, wrote the tenant's value there. The bill ended with a forged receipt and never charged.

**Cause:** `parent.id` and `parent.note` came from a client's data, and were used as tag and request ID under the handler's wider rights.

**Fix:** The note must begin with `workflow/child/`, and the child's `workflow/start` must carry the parent's tag, for which the engine has checked the right. A
checkpoint releases that start, and can be forged like an input. So after one, the child looks for its start in the parent's history.

A handler needs only the right to append to parents. Without the right to read, it accepts only the note that a real child of this ID would write. What remains
there is a record that the parent never looks at.

**Cost:** A child that has made a checkpoint reads its parent's history once, at its end. Reasoned.

**Tried in vain:** On paper: checkpoints that carry the parent's tag. Each would stay in the parent's history, and a forger would write one of the older form,
which must still be accepted.

**Test:** `tests/sdk/test_workflow_signals.py`, `test_a_forged_parent_gets_nothing`, in all three SDKs.

## forged-parent-writes-to-another-tenant

**A forged parent wrote to another tenant**

**Found by** a model testing tokens and tenants.

**How it showed.** A tenant started workflows whose input named another tenant's workflow as the parent. The handler then wrote the tenant's value as that workflow's `step/charge`, and an operator's `cancel --force` wrote its `result`.

**Cause, fix, cost and test.** It had two causes, and each has its own account: [in the SDKs](security.md#forged-parent-writes-to-another-tenant-through-a-handler), and [in a forced cancel](security.md#forged-parent-in-a-forced-cancel).

## full-tenant-is-told-the-log-is-slow

**A full tenant was told that the log was slow**

**Found by:** A model acting as a tester.

**How it showed:** Its `apply`, `acquire` and `take` got `unavailable`, with no word of the quota.

**Cause:** The objects' session kept repeating the refused append, and the call's own deadline had a fixed text.

**Fix:** If that session is being refused when a call times out, the call gets that refusal's code and message. Its outcome stays. This covers the rate too, which handing `disk_full` back at once would not.

**Test:** `tests/http/test_every_route.py`, and `tests/sdk/test_quotas.py`.

## full-tenants-first-take-is-refused-for-ever

**A full tenant's first take was refused for ever**

**Found by.** A model that tested an earlier fix.

**How it showed.** A producer filled the quota before any consumer had started. Every take then timed out.

**Cause.** The quota's reserve knew a take by its batch's first record, and [the record of a lease](../late-api-calls.md#leases) had come to precede that.

**Fix.** It knows that record too.

**Test.** `QuotaReserve.IsOpenToAQueuesFirstTake`.

## full-tenants-follower-gets-a-page-a-second

**A full tenant's follower got one page a second**

**Found by.** A model that tried to break [the fix for a late save](ordering.md#one-late-save-stops-a-followers-saves).

**How it showed.** Over its stored quota, a follower with a saved position got 220 of 3,500 records in 25 s.

**Cause.** Each page waited a second for a save that the quota refused.

**Fix.** After two saves in a row have failed, a follower makes none for 10 s, unless it has caught up. It now has all 3,500 in 4.4 s.

**Cost.** A crash in that time repeats up to 10 s of pages.

**Test.** `test_a_full_tenants_followers_do_not_wait_for_a_save_at_each_page` in tests/sdk/test_quotas.py.

## full-tenants-follower-hangs-at-its-position

**A full tenant's follower hung after its first page**

**Found by.** A model acting as a tester.

**How it showed.** A tenant over its quota started a follower with a position. It got 1,000 of 3,500 records, and then nothing, with no error.

**Cause.** The save timed out, which counts as an outage, so it was repeated for ever before the next read.

**Fix.** After a save has timed out, the follower reads on, and tries again after each page, for a second. A first fix did so only after `disk_full`, and failed: the engine retries the append itself, so the caller sees `unavailable`. Raising the error would stop the very reader that trims wait for.

**Cost.** The first try waits for the client's timeout, and a crash repeats all that wasn't saved.

**Test.** The case of this name in tests/cases.

## full-tenants-read-says-disk-full

**A full tenant's read timed out as `disk_full`**

**Found by.** A model that read the code.

**How it showed.** While the tenant's appends were being refused, its read of a key timed out for want of sequencers, and named the quota.

**Cause.** A call that times out is given the latest refusal of its token's session, which all that token's calls share.

**Fix.** A GET is never given `disk_full`.

**Test.** `test_a_full_tenants_read_that_times_out_does_not_name_the_quota` in tests/sdk/test_quotas.py.

## full-tenants-transactions-block-its-reads

**A full tenant's transactions held up reads**

**Found by:** A model acting as a tester.

**How it showed:** With 60 transactions of 32 keys waiting on its quota, a tenant's `get_many` took 8 s. Three such tenants did the same to a fourth.

**Cause:** In [the new admission](../one-admission-for-calls.md), commits and reads shared a line, and a commit keeps its memory while its appends are refused.

**Fix:** Commits have a line of their own. In every line, a tenant that holds next to nothing may go beyond the limit, up to as much again for all such tenants.

**Test:** `HttpIntake.StuckCommitsHoldUpNeitherReadsNorAnotherTenant`.

## full-tenants-workflow-cannot-be-cancelled

**A full tenant couldn't cancel its workflow**

**Found by:** A model acting as a tester.

**How it showed:** Signals took a tenant a quarter over its quota. Each cancel then got `disk_full`, so a charge wasn't refunded.

**Cause:** Signals could use the whole reserve.

**Fix:** They get half, by [the same rule as for jobs](state.md#producers-fill-a-queue-past-all-takes).

**Test:** `TenantQuotas.JobsAndSignalsLeaveTheReserveToWhatEndsWork`.

## function-key-outlasts-its-token

**A function's key outlasts the token that fetched it (no promise is broken)**

**Found by.** The model that fixed the function keys, by reading.

**How it showed.** It wasn't run.

**Cause.** A key is derived from the secret and the prefix. So whoever fetched one can sign calls after that token has expired, until the secret changes.

**Fix.** None. The key reads and writes nothing. A forged call names a workflow, which the handler then runs from the log with its own token, and the contract already allows calls too many. A forged `overlap_ms` of 0 could let a
cancelled workflow's refund overtake its charge, by someone who could earlier write that workflow's records outright. Keys that expire would make every call depend on clocks that agree. Changing the secret is the manual's way to revoke, and it revokes these keys.
The manual now lists this under what security doesn't cover.

**Cost.** None, since no code was changed for it.

**Test.** None: nothing was changed.

## handler-accepts-retired-key

**A handler went on accepting a retired key**

**Found by:** a model testing tokens and the secret.

**How it showed:** 10 s after the last step of a change of the secret, a call that was signed with the retired secret's key still ran a step.

**Cause:** Handlers fetched keys again only after a mismatch. Keys that were fetched during the change include both secrets', so the cluster's own
calls never caused one.

**Fix:** Both SDKs keep keys for 5 s at most.

**Cost:** One small request every 5 s for each prefix that has calls. A retired key works for up to that long.

**Test:** `test_a_retired_key_stops_working` in tests/sdk/test_function_keys.py.

## held-cursor-shows-other-tenants-tags

**The cursor of a list of held tags gave other tenants' tags away**

**Found by** a model that went through what the testers' reports had left to look at.

**How it showed.** A token for `shop/` listed its held tags beside 2,000 of `patient/`. Each cursor had the key of one of those. A key is a hash of the name and the cluster's public ID, so the token confirmed eight names by guessing. Moving the cursor would have given the rest.

**Cause.** A replica walks 256 held tags in the order of their keys, whatever their prefix, and the engine passed on where it had stopped.

**Fix.** A page of a prefix ends at one of that prefix's own tags, or with one of 256 equal slices of the shard's keys. The engine fetches on until it gets there, and drops what lies past it.
Only a page that begins with a slice may cover several. Otherwise a caller could move its cursor until the page changed, and so find a key.
What still shows is roughly how many tags a shard holds, by slice.

**Cost.** Reasoned: a list with a prefix fetches up to twice as much, and in a shard with over 65,000 held tags a page takes several fetches. With 6 million it takes about 90. A list without a prefix needs the right to read all, and is as before. No format changes.

**Tried in vain**, on paper.
- An encrypted cursor. A tenant could hold tags of its own around it, and find the key by which of them the next page has.
- Ending pages only at the prefix's own tags. A page of a rare prefix would have to walk a whole shard within one timeout.

**Test.** `SharedHeldLists` in `tests/sim/stories/held_lists_test.cc`, seen to fail without the fix, and the case of this name.

## idle-queues-use-up-a-tenants-rate

**Idle queues used up a tenant's rate**

**Found by:** A model acting as a tester.

**How it showed:** A tenant with 300 queues and no client was charged its whole rate of 100 calls a second.

**Cause:** The gauges polled under the tenant's token.

**Fix:** A queue has [one gauge, under the engine's own session](state.md#refused-call-removes-anothers-queue-metric).

**Test:** `tests/objects/test_queue_metrics.py` shows that no gauge keeps a token's session.

## listing-token-is-shown-no-timers

**A token for listing was shown no timers**

**Found by:** a model that tried to break the fix of the listing right.

**How it showed:** `workflows list` with such a token showed a sleeping workflow of another tenant as waiting, with no `until`.

**Cause:** [Blanking foreign notes](security.md#listing-token-reads-other-tenants-data) dropped a suspension's timer too.

**Fix:** A blanked suspension keeps its `until`.

**Cost:** None.

**Test:** `test_the_right_to_list_shows_no_data_of_others` in tests/dispatcher/test_tenants.py.

## listing-token-reads-other-tenants-data

**The right to list workflows read every tenant's signals and results**

**Found by:** a model following the manual as a new user.

**How it showed:** A token with `--read '$workflows/'`, which `workflows list` needs, read another tenant's signal and result under a tag of notes. It
also read a plain record whose request ID was `result`.

**Cause:** A shard indexes each note, whole, under its tag of notes. Rights were checked only for the tag that was asked for.

**Fix:** When a token that can't read everything reads a tag under `$workflows/`, the engine blanks each record whose home tag it may not read. The
tag, the number, the time, a suspension's timer and the kind of request ID stay, which is what a list needs. The data, the further tags and the rest of the ID go.

**Cost:** Such a token's list still shows all workflows' IDs, states and timers, which is what the right is
for, and the manual now says so. Other reads pay one comparison (reasoned).

**Test:** `test_the_right_to_list_shows_no_data_of_others` in tests/dispatcher/test_tenants.py.

## listing-token-reads-schedules-and-urls

**A token for listing read other tenants' schedules and functions' URLs**

**Found by:** A model acting as a tester.

**How it showed:** With `--read '$workflows/'`, reads and scans gave another tenant's schedule, the inputs of its workflows, and a function's URL with its access code.

**Cause:** The filter passed every record whose home was under `$workflows/`, and scans weren't filtered.

**Fix:** The filter lists the dispatchers' tags that may be seen whole: notes and tables, heartbeats, and the index of outcomes. Any other record is blanked, unless the token may read one of its ordinary tags. Scans use the same filter. A new tag of the dispatchers is thus hidden by default. A token for the whole log still sees everything.

**Test:** `test_the_right_to_list_shows_no_schedule_or_function` in `tests/dispatcher/test_tenants.py`.

## marked-api-calls-lock-tenants-out

**Calls with a mark used up an engine's files**

**Found by:** A model acting as a tester.

**How it showed:** One connection had 15,000 blocking `api` reads with a mark. All 4,096 files were open, and other tenants were refused.

**Cause:** Only an HTTP connection reserved the files of a marked call's session.

**Fix:** [The one admission](../one-admission-for-calls.md) reserves them, however the call came.

**Test:** `HttpIntake.MarksTakeTheirTenantsFiles`.

## marked-reads-lock-tenants-out

**One tenant's reads with a mark locked the others out**

**Found by:** a model testing tenants and limits.

**How it showed:** With 4,096 files, one tenant's 3,000 blocking HTTP reads with a `mark` left all other tenants refused, over HTTP and on the binary
port.

**Cause:** Such a call has a session of its own, and so three files, but counted as one. The files ended before the tenant's share did.

**Fix:** It counts as three calls and three connections.

**Cost:** A tenant can have a third as many calls with a mark as without. Each request's parameters are parsed once more.

**Test:** `test_one_tokens_reads_with_a_mark_leave_room` in tests/http/test_crowds.py.

## mixed-legacy-secret-is-silently-another

**A secret of mixed letters in a legacy encoding is silently another**

This is what [the fix of oddly saved secrets](security.md#odd-secret-is-silently-another) left, and that account has who found it, the cause and the attempts.

**Fix.** A secret must now be printable ASCII. No test of a file can tell mixed text in a legacy encoding from random bytes, so the code that guessed was deleted, and both are refused. Demanding UTF-8 instead would still admit UTF-16 without a byte order mark. `metalog secret FILE --convert` keeps the keys of such a file.

**Test.** The case of this name.

## more-engines-bought-a-tenant-half-as-much-again

**More engines bought a tenant half as much again**

**Found by:** `Floods.MoreEnginesBuyATenantLittle`, with 16 of 120 other seeds.

**How it showed:** Two tenants flooded a cluster, and the one with three engines got over 1.5 times the other's rate.

**Cause:** A loop marked every tenant with three quarters of the weighted mean. Of two rivals, that marks the smaller one too until the larger has 1.55 times its work, so nothing pushed the ratio below that.

**Fix:** A tenant needs five sixths of the mean, which makes that 1.35. One of its engines needs only two thirds, so that chance spares none of them.
With seven eighths, 200 equal tenants were marked too seldom to slow down.

**Test:** `TenantLoads.OfTwoRivalsTheOneThatGetsAThirdLessIsSpared`. The story passes with 80 of 80 seeds, and its median ratio fell from 1.43 to 1.30 (simulated).

## odd-secret-is-silently-another

**A secret in some encodings is still silently another secret (small)**

**Found by.** A model that tried to break the fixes of backups, disks and guards, at 439eaaa. The causes are its reading.

**Promise.** docs/security.md: "If it is all ASCII, its encoding and line ends make no difference. Other text must be plain UTF-8 with Unix line ends, or it is refused."

**Harm.** The file is accepted, and gives other keys, so that host's nodes and tokens don't match the cluster's, and nothing names the cause. No data or rights are at stake.

**How often.** Always, for text that is mostly not Latin in a legacy encoding (cp1251), and for ASCII as UTF-16 without a byte order mark.

**Cause.** `oddity_of` (src/server/node/secret_file.cc:23 and 27) takes any control byte, or less than three quarters of ASCII, for random bytes. Such text can hardly be told from
those, so the manual's sentence may be what has to change.

**Previous release.** It has it too, with the same keys.

**Fix.** Two more kinds of file are refused, with their cause and the way to keep their keys. One has a byte below 16 in every second place, as UTF-16 of an alphabet has. The other has no control byte, and three quarters of it
are spaces or bytes from 0xa0 on, where most legacy encodings keep their letters. The manual now says what is recognised.

**Tried in vain.** On paper, refusing all that isn't UTF-8 and has no control byte: that is one in fifty files of 32 random bytes. And decoding bare UTF-16: a cluster that has its keys from such a file would silently get others.

**Left.** Text in a legacy encoding that is as mixed as random bytes, such as half Latin and half Cyrillic, or Shift JIS. No rule tells 32 such bytes from a random secret, and earlier releases took those.

**Cost.** About one in 100,000 files of 32 random bytes is refused as text, twice as many as before (reasoned). `metalog secret FILE --add` keeps its keys.

**Test.** `SecretFile.OtherLettersAreTheSameSecretOrTheirEncodingIsNamed`, seen to fail without the fix, and the case of this name.

## old-clusters-forged-tag-keeps-another-out

**In a cluster from before 0.3.0, a forged tag keeps another out**

**Found by:** The model that fixed [the forged tags](security.md#token-reaches-tags-outside-its-prefix).

**How it shows:** Two tags have one key under the old hash. Once the first has a record, appends to the second are refused. Neither reads or changes anything of the other.

**Cause:** A cluster keeps the hash that it was founded with.

**Why no upgrade can change the keys:** Markers of trimmed tags and erasures have only the old key, and the text went with the records. Take two histories in which one or the other of the two tags was written and then trimmed. They leave the same marker.
In the first history, that tag must read as `trimmed`, and its twin as new. In the second it is the other way round. No program can tell them apart, so the two tags must go on sharing that key's past, or a reader misses records unwarned.

**Tried:** A text that is refused as foreign got a secure key. The prototype ran in the simulator, with one list in memory for all nodes, which is the best that an entry in the metalog could do. The case's scene then passed.
But a key whose owner is known can still have its twin's past. The victim was written and trimmed, the forger took the key, and the victim got a new one. The checker found two breaches: a read left out a trimmed record with no error, and `if_last=0` held a second time.

A second form gave a new key only where the old one had no trimmed record. That had no breach, but a forger kept the victim out again as soon as one of its own records had been trimmed, which a retention does by itself.
So it only delays the bug, for a new entry, a list in every hasher (also in dispatchers and backups), and state that any tenant could grow. Neither was kept.

**Left to try:** The new key could inherit the old one's marker, trimmed request IDs and erasures. The victim's reads from the start would then fail with `trimmed` for the forger's records, so it would still be disturbed.

**Test:** The case of this name, which needs 0.2.0 and is expected to fail.

## old-tokens-are-counted-for-ever

**Old tokens were counted for ever**

**Found by:** A model acting as a tester.

**How it showed:** An HTTP caller made one request before `secret --add`. `metalog_client_connections_with_old_tokens` then stayed at 1, so the operator couldn't tell when to go on.

**Cause:** An engine kept its own sessions for the last 16 tokens open, with no time limit.

**Fix:** It lets go of them after ten seconds.

**Cost:** A token that is in use reconnects inside the engine at most once in ten seconds.

**Test:** `test_an_http_caller_that_has_gone_is_not_counted_among_the_old_tokens` in `tests/dispatcher/test_tenants.py`.

## one-delayed-job-fills-a-tenants-quota

**One delayed job keeps all later jobs from being trimmed (open)**

**Found by.** A model acting as a tester.

**How it showed.** A queue had one reminder for next week. After 174 other jobs had been done, its tenant was full.

**Cause.** A hold has one floor, so nothing past the oldest open job is released.

**Tried, and taken back.** e70bb45a copied each job that wasn't due for ten minutes to a second held tag, the shelf, with a label that kept its ID taken. The case passed. But within minutes, a tester and a reader found that:
- [a dead letter that was put back got lost](state.md#put-back-of-a-shelved-job-is-lost), in 10 of 52 queues whose engine was killed;
- an erasure of the items [missed the copy](erasures.md#erased-far-off-job-is-delivered), or [raced with it](erasures.md#erasure-misses-a-job-that-is-being-shelved);
- one far-off job filled the shelf as it had the items, and a tenant that was already full couldn't shelve;
- every delayed `put` needed a second shard, and programs that delete a queue would have left the shelf held.

A full quota is the lesser bug. Moving the job to the end of the items [was tried too](security.md#one-retried-job-fills-a-tenants-quota), and doubled it.

**Tried with the existing calls.** A held further tag keeps a single record without a copy. So a script put the reminder with one, released the items past it, and trimmed.
The job stayed readable by that tag, and an erasure of the items reached it. But:
- a producer's repeat failed as `trimmed`, where it must be a duplicate;
- releasing the queue and its items, as the manual says, left the further tag held for good, with the job;
- the tag must be named at the `put`, so this can't help a job that is retried.

**Not tried.** A hold that keeps single records below its own floor. Reads, passes, the window of IDs, purges, repairs and backups all take a tag's kept records to be one range, and a mistake in any of them would lose a job.

**Test.** The case of this name in tests/cases, which is expected to fail.

## one-retried-job-fills-a-tenants-quota

**One retried job fills a tenant's quota**

**Found by:** A model. It is open.

**How it showed:** One job awaited a retry in an hour. After 35 others had been finished and trimmed, a tenant with 2 MiB was full.

**Why it is open:** A hold has one floor, so nothing past the oldest open job is released, [as with a delayed job](security.md#one-delayed-job-fills-a-tenants-quota).

**Tried, and dropped:** A round copied a lane's oldest job to the end of the items, if that wasn't due for ten minutes, and then dropped the first. This case and the delayed one passed. But the job's ID and its receipts both name its first item:
- Once a trim had taken that, a producer's repeats failed as `trimmed`. After the window of IDs, one was accepted while the job still waited, so the queue had it twice.
- A late `ack` succeeded, and left the copy to be delivered.

A full quota is the lesser bug. A copy to another tag, which kept the ID, [lost jobs](security.md#one-delayed-job-fills-a-tenants-quota). So the item must stay where it is, which takes a hold that can keep single records below its floor.

**Test:** The case of this name, which is expected to fail.

## one-tenant-fills-the-disks

**One tenant fills the disks for all (open)**

**Found by** a model testing tokens and limits. **It is still open.**

**How it shows.** One tenant fills `storage.capacity`, and another's first append fails as `disk_full`.

**Cause.** Storage refuses appends by its room alone, and knows nothing of tenants.

**Fix.** None was tried. It takes a quota for each token, which is a new feature, and the manual says that there is none.

**Cost.** None, since nothing was changed.

**Test.** The case of this name, which is expected to fail.

## one-tenants-lists-block-all-lists

**One tenant's lists held up everyone's**

**Found by:** A model acting as a tester.

**How it showed:** A tenant with 200 tokens asked 800 times for its ended workflows, and hung up. Another tenant's list then timed out.

**Cause:** The catalog took turns by token, and a search had no deadline.

**Fix:** It takes turns by tenant. A search is answered at its timeout, and is then passed over. Lists also [wait for memory](../one-admission-for-calls.md), which bounds each tenant's.

**Test:** `tests/cases/scripts/security/one-tenants-lists-block-all-lists.py`.

## overloaded-shard-refuses-a-quiet-tenants-links

**An overloaded shard refused every tenant's links**

**Found by:** The model that wrote [the admission by tenant](../admission.md).

**How it showed:** While one tenant flooded a shard, 255 of another's 441 appends with a further tag there got `overloaded` (one run).

**Cause:** A primary's limit knew no tenants. An engine repeats a plain append that meets it, but not one with links.

**Fix:** An overloaded primary still takes records and links of the tenants that don't cause its loop's congestion, up to 256 KiB until the first of them is settled. In the same scene none of 452 appends was refused (one run).

**Cost:** A primary may hold that much more than its limit. If a flood reaches a shard only as links, and the loop itself keeps up, the flood isn't known by its tenant and may use that room up.

**Test:** The case of this name, which floods, and `LinksToAnOverloadedShard.OfAQuietTenantAreTakenUpToABound`.

## producers-token-loses-a-dead-letter-that-it-puts-back

**A token that may only append lost the dead letter that it put back**

**Found by.** A model that tested an earlier fix.

**How it showed.** Its `put` was a `duplicate`, and the letter was then acknowledged.

**Cause.** [The search for the letter](state.md#dead-letter-that-is-put-back-is-lost) had the caller's rights, and took `forbidden` for none.

**Fix.** It has the engine's rights. The append keeps the caller's.

**Test.** `test_the_right_to_append_is_enough_to_put_a_dead_letter_back` in tests/objects/test_rights.py.

## retired-host-halts-the-newer-node

**A retired host halted the newer node of its name**

**Found by:** a model acting as tester, on real processes.

**How it showed:** `config --add` gave a new host a removed node's name. The retired host booted while the new one restarted, and the new node halted.

**Cause:** Of two processes under one name, the one that was connected first always won.

**Fix:** A process whose address isn't the metalog's gives way: it halts once another has claimed its name for half a second. Alone it runs on, because a node that has moved starts at its new address before `member add`. Until the rightful node is back, the retired one is a replica with an old disk, which the protocols allow for.

Keeping removed names in the file was rejected, since operators edit that file themselves.

**Test:** `Twins.AnIncumbentThatTheMetalogHasElsewhereGivesWay`.

## revoked-token-keeps-the-new-function-key

**A revoked token kept the new key of a function**

**Found by:** a model testing tokens and the secret.

**How it showed:** During a change of the secret, a token of the old one fetched its prefix's keys. After the last step it was refused, but calls that
it signed with one of those keys still ran.

**Cause:** Every token with the rights got the keys of all accepted secrets, the next one too.

**Fix:** A token gets no key of a secret that is newer than the one that signed it.

**Cost:** A handler needs its new token before the secret is promoted, which is the order that the manual has always given. With the old one it now
refuses calls from that step on, and not only after the last. They are retried.

**Test:** `test_a_token_gets_no_key_that_outlasts_it` in tests/dispatcher/test_tenants.py.

## schedule-calls-escape-a-tenants-quota

**Calls on schedules escaped the stored quota**

**Found by:** A model acting as a tester.

**How it showed:** A full tenant added 2.6 MiB in 4 s by repeating `resume_schedule`, which also undid an admin's pause.

**Cause:** Only setting a schedule asked a tenant for the admin right, though every change appends as the dispatchers.

**Fix:** The function that makes every change asks for it.

**Test:** `tests/http/test_every_route.py`.

## schedule-calls-lock-tenants-out

**Calls on schedules used up an engine's files**

**Found by:** A model acting as a tester.

**How it showed:** A tenant kept 5,000 `unschedule` calls going, and most of another's HTTP calls failed.

**Cause:** Each call opened a session with the dispatchers' password, which no share of connections bounds.

**Fix:** They share one such session for each thread. A caller's mark is shown by [the call that charges it](../one-admission-for-calls.md).

**Test:** `tests/cases/scripts/security/schedule-calls-lock-tenants-out.py`.

## second-start-fails-with-an-append-token

**A repeated `start` failed if the token could only append**

**Found by:** A model that followed the manual as a user.

**How it showed:** A webhook that was delivered twice got true, and then `forbidden`.

**Cause:** After finding that the workflow had begun, `start` read its history, to hand it over if it ran itself.

**Fix:** Without the right to read, it hands nothing over and returns false.

**Cost:** None. Reasoned.

**Test:** `tests/sdk/cases/workflow_starts.json`.

## secret-depends-on-its-encoding

**A secret outside ASCII depended on how it was saved**

**Found by.** a model testing tokens and limits.

**How it showed.** A secret with the letter ü gave another authority when it was saved with a byte order mark, as UTF-16, in a Windows code page or with Windows line ends. Nothing said why the hosts refused each other.

**Cause.** Only ASCII counted as text. All else was taken byte for byte, since random bytes are a secret too.

**Fix.** Text in one of those forms is refused, with a message that names the form. Decoding it would have changed the keys of a cluster that already runs on such a file, and voided its tokens in silence. That cluster
keeps its keys with `metalog secret FILE --add`, which takes the bytes as before and writes them as a list, which has no encoding. Plain UTF-8 and random bytes give the keys that they gave.

**Cost.** Such a cluster needs that step at its upgrade. Reasoned: fewer than one in 100,000 files of 32 random bytes pass for such text, and need it too.

**Test.** `SecretFile.OtherLettersAreTheSameSecretOrTheirEncodingIsNamed` in tests/node/secret_file_test.cc, and the case. The case demanded one authority for all forms. It now also accepts a refusal that names the form and keeps the old keys within reach.

## short-tokens-never-end-a-lease

**A lease never ended if all tokens were shorter than it**

**Found by.** A model acting as a tester.

**How it showed.** With tokens of 5 s and leases of 8 s, a dead function's job and lock were still taken after four leases.

**Cause.** Each token's object timed a lease from when it first saw that.

**Fix.** An engine keeps these times by tag, for all tokens (`LeaseTimes`).

**Test.** `Waiters.SeeALeaseEndThoughEachTokenExpiresWithinIt`.

## signal-token-deletes-untaken-jobs

**A signal to a queue's name deleted its jobs**

**Found by.** A model acting as a tester.

**How it showed.** A token that could only signal sent one signal to the name of a queue that had had no consumer. After the next trim, all earlier jobs were gone.

**Cause.** [An earlier fix](state.md#released-queue-delivers-done-jobs-again) took a trimmed tag for a deleted queue, and its last number for that of the last value. But that may be any record's.

**Fix.** Only the number of a value that an engine has really seen deletes jobs. The code that asked the log for a trimmed tag's last number is gone.
A held value from the first `put` on wouldn't have been enough: a signal to a queue that had been deleted once lost its later jobs in the same way.

**Cost.** If no engine that still runs saw a deleted queue's last value, the next [may deliver its done jobs again](state.md#forgotten-queue-of-a-dead-engine-delivers-again), as every engine of 0.4.0 did. A release now leaves a note against that.

**Test.** `ObjectLosses.NoTrimmedRecordButAValueDeletesAJob`.

## signal-token-ends-workflows

**A token that could only signal ended workflows**

**Found by:** a model testing tokens and tenants.

**How it showed:** A token with `--signal '*'` sent a "signal" to a dispatcher's table tag, whose data was a table with a waiting workflow as lost.
After a restart the dispatcher ended that workflow.

**Cause:** The manual said that tags under `$workflows/` belong to the cluster, but nothing reserved them. The dispatcher had an ordinary token, and
believed its tags' records whoever wrote them.

**Fix:** An engine refuses any append with such a home tag or further tag as `forbidden`, with every token and with none, unless its own dispatcher
sends it. The process draws a password at its start, which its dispatcher shows in place of a token, so `metalog token` can't give that right.
Releasing those tags takes the admin right: dispatchers recover from it, and an operator may need it once all of them are gone.

What earlier releases stored is passed over: a table's piece or a heartbeat with another request ID, a malformed piece, and notes of tags under the
prefix. The table is then made anew from the held tags.

**Cost:** A comparison of each appended tag with the prefix (reasoned). The dispatcher is a tenant of its own, and no longer shares that of a token
with the same rights. A program that used tags under `$workflows/` against the manual must rename them.

**Test:** `Forgeries.OnlyADispatcherAppendsToItsTagsAndNobodyATombstone` and `StoredForgery` in tests/dispatcher/forgeries_test.cc, and
tests/dispatcher/test_tenants.py on real processes.

## signal-token-halts-another-tenants-workflow

**A signal could take the ID of another workflow's, and halt that one**

**Found by:** A model testing tokens and tenants.

**How it showed:** A token that may only signal `ship/` sent a signal under the ID that `billing/1` would use later. `billing/1` then failed for ever with
"trimmed or erased", and its signal never arrived.

**Cause:** The ID of a workflow's signal is a public hash. The sender took `id_reused` for a twin's record, and didn't find one in its own history.

**Fix:** The sender then records `moved/KEY` with a random ID, which all its runs use. A refused batch is first sent again one by one, so only the signal whose
ID is taken moves. Halted workflows go on.

**Cost:** Such a history has format 4, which earlier SDKs refuse. They were halted at it anyway. Reasoned.

**Tried in vain:** On paper: other IDs for all signals. An old and a new run that overlap would each send one, and old receivers take only IDs under `signal/`.

**Test:** `tests/sdk/test_workflow_signals.py`, `test_a_signal_arrives_though_another_has_taken_its_id`, in all three SDKs.

## signal-token-puts-jobs

**A token for signals put jobs**

**Found by:** A model acting as a tester.

**How it showed:** Its append to `NAME/$items` with the ID `signal/a` reached a consumer as a job. Its signals also made a new lock, and a key with over 10,000 of them, fail as `invalid`.

**Cause:** A signal may precede its workflow's start, so the right covered every tag of the prefix. A queue takes any record for a job, and the other objects took signals for another use of their tag.

**Fix:** The right doesn't cover a tag that ends with `/$items`. The queue couldn't pass over such records instead, since a real job may have an ID that begins with `signal/`. The other objects pass over any number of signals.

A signal still becomes its tag's last record. So it breaks a writer's `if_last`, and by reading, a steady flood of them can keep a key's writers from winning. Only the shard could refuse that, and it doesn't know which tags are objects.

**Test:** `tests/objects/test_forgeries.py`.

## sixty-tokens-take-all-connections

**Many tokens took all of an engine's connections**

**Found by:** a model testing tenants and limits. The manual named it as a limit.

**How it showed:** 100 tokens held 3,560 idle connections of an engine with 4,096 files, and a further tenant's append failed as `overloaded`.

**Cause:** The acceptor only refused newcomers. Each tenant leaves part of what is free, but enough of them leave nothing.

**Fix:** When a full engine refuses a tenant that has no connection, each loop closes the quietest connection of the largest tenant. The refusal may
be retried, and the largest tenant is past its share, so it can't take the place back.

**Cost:** The largest tenant's client has to reconnect, and retries what was in flight. Tenants with fewer than four connections are left alone, so a
quarter as many tokens as files can still fill an engine. So long as binary clients fill it, HTTP calls get 429.

**Test:** `test_many_tokens_idle_connections_give_way_to_a_token_that_has_none` in tests/http/test_crowds.py.

## stuck-tenants-hold-up-everyones-transactions

**Many stuck tenants held up everyone's transactions**

**Found by:** The model that wrote [the admission of calls](../one-admission-for-calls.md).

**How it showed:** Twenty full tenants each tried 20 transactions of 32 keys. Another tenant's transaction of two keys then took 2.9 s, or got `overloaded` if its timeout was 1 s.

**Cause:** A call keeps its memory until its handler ends, since reads can't be taken back. Tenants that hold little may pass the limit, but together they could only by as much again.

**Tried:** A tenant that holds nothing was always allowed one call. The case then passed in 0.1 s, but the engine's memory had no bound. `HttpIntake.ManyTenantsTakeTurnsWithinABound` had 103 restarts of 16 MiB under way in place of 8, so the change was taken back.

**Fix:** Behind that room lies a last reserve of the same size, in which a tenant may hold a thirty-second of what is left. No number of large calls can enter it, so small ones get through, and memory keeps a bound.

**Cost:** Each kind of call may gather 192 MiB by default, in place of 128.

**What remains:** Beside so many stuck tenants, a transaction of more than 16 keys still waits. Stuck calls of about a hundred tenants can also fill the reserve, if they are small. Any bound on memory has such a number, since a stuck call looks like any other when it begins.

**Test:** The case of this name, `HttpIntake.NoNumberOfTenantsWithStuckLargeCommitsHoldsUpASmallOne` and `HttpIntake.SmallCallsOfManyTenantsHaveABoundToo`.

## tenant-fills-the-last-room-of-followers

**A tenant filled the followers' last room**

**Found by.** A model that tested an earlier fix.

**How it showed.** A tenant appended to a shard whose primary had the largest disk. Both followers filled up, and another tenant was refused.

**Cause.** [Only a primary refuses a tenant](security.md#tenant-without-a-quota-fills-the-disks), and it goes by its own room.

**Fix.** In a cluster with tokens, a loop counts as full once half of its last room is used, whoever used it. The leader then makes such a follower the primary, as it does for any shard that lacks room, and that one refuses the tenant.

**Test.** The case of this name.

## tenant-without-a-quota-fills-the-disks

**A tenant without a quota filled the disks**

**Found by:** A model.

**How it showed:** One tenant appended until it was refused. Another's first append then got `disk_full`.

**Cause:** Only [a quota](../../docs/quotas.md) bounds what a tenant stores, and there is none by default.

**Tried first:** In the last eighth of a loop's room, its primaries refused a tenant that had taken more of that part than was still free. The case then passed.
But with one small disk among three, a tenant was refused after 194 records for two tags of four, while `status` said `Healthy`. Without the rule all 400 got through.
The small disk never became full, so its primaries never moved to the replicas that had room. Refills and hurried trims also wait for a full disk.

**Fix:** The same rule, but a log that refuses a tenant *counts as full*. So failovers, refills, trims and `status` all go by one state. Only the primary and the followers that take records ask whether it is really exhausted.
A refusal lasts until room is freed, so that the state doesn't flap. Charges shrink with what is used, so a tenant whose size is steady is never refused.
A default quota was dropped on paper: it would stop a cluster's only tenant long before the disks are full, and nothing says which held tags are its own.

**Cost:** With tokens, a cluster's only tenant is refused when 1/64 of the room is left, or up to a sixteenth of a small disk. The charges are kept in memory, so a restart gives that tenant half of the rest. The rule begins with cluster version 2.

**Test:** `LastRoom.*`, and the case of this name.

## token-reaches-tags-outside-its-prefix

**A token reached tags outside its prefix**

**Found by** a model testing tokens and tenants.

**How it showed.** A token for `parcels/` used a crafted tag with the same 128-bit key as a `billing/` tag. It read that tag's record, added to its history, used up one of its request IDs,
and ended its hold, so that a trim took the held records. The pair took seconds to work out.

**Cause.** Rights are checked on a tag's text, and all else goes by its key: XXH3-128, seeded with the cluster's ID, which every client is told. XXH3 isn't made to resist chosen inputs, and nothing compared the texts.

Three more crafted keys were found by reading, and belong to the same kind:

- Key zero stands for a whole shard.
- The key of a shard's note tag has postings of every tenant's signals and results, none of which carries that tag.
- Commands are filed under keys that are derived from a tag's by flipping bits, so one tag's release could land among another's. A secure key ends that for new clusters.
  For older ones, [the derived keys now come from SHA-256](lifetime.md#second-release-brings-back-trimmed-records).

**Fix.** It has two parts, because a cluster can't be rekeyed: markers of trimmed tags and erasures have only the key.

1. New clusters get hash 2: 98 bits of SHA-256, and XXH3's low 30 bits. Those choose the shard and the hint, so whoever only routes (the load generator, the checker, the search for note tags)
   needs neither the version nor SHA-256. The founding always named a version, and snapshots now keep it. `State::hasher` asserts that it is known, so engines hash a request that came before the founding only after its fence.
2. In a cluster with hash 1, a key has one text (`KeyOwners`). Before an append, a link, a release or an erasure, the primary finds a witness of the key's text: its newest kept record, an open link,
   or the name in its hold, which may have given up every record. All witnesses agree, so one is enough. It refuses another text, key zero, and an impostor of its note tag. Engines refuse a page
   that has a record without the tag. This applies with or without tokens, since an application may put its users' text into tags.

An erasure needs the admin right, but is checked too: a user who chose a crafted name could otherwise ask to be erased, and have the operator erase someone else.

**What remains, in old clusters only.** Whoever takes an unused key first keeps the other text out, and a refusal shows that a key is in use. A reader who tries ranges can thus learn the numbers of the other tag's records, and
whether it has a given request ID, but no data. No fix for the first exists short of new keys. If two such tags were both written before the upgrade, pages that have both are refused.

**Cost.**

- Formats: the tag hash is at version 2, the sequencers' files at 5 and backups at 3. `AskBoundary` carries the text. The answer to `ListPartitions` has one more byte, so `metalog workflows list` must be as new as the cluster.
- Hash 2, reasoned: about 7.5 SHA-256 blocks for a step of one append and 2.5 reads. It was measured only together with the other fixes.
- Hash 1, reasoned: one SHA-256 and a lookup in memory for each tag of an append. For a key that the primary hasn't seen lately, also a lookup in the index and the read of one record, which may wait for the disk.
  [A burst of cold tags](upgrades.md#upgraded-cluster-times-out-appends-to-cold-tags) was measured later. A read allocates a copy of its tag.

**Tried in vain**, all on paper.

- A new hash alone turns the case, and leaves every existing cluster open.
- Refusing odd bytes in tags doesn't help: printable collisions only take a longer search.
- Checking in the engine, by a read before the write, leaves a race for an unused key, and an engine's memory of a text can't be revoked.
- Reading the witness at every ruling, with no memory, can starve a batch of 31,000 further tags, since all its witnesses must be in the cache in one turn. It would also close the batch for each append of a busy tag.
- Dropping foreign records from a page, in place of refusing it, would give pages that are empty and say `more`.

**Test.** `tests/sim/stories/forged_keys_test.cc`. With `KeyOwners` made to accept everything, the four `ForgeableKeys` stories fail. A third of the simulator's random runs found their cluster with hash 1.
On real processes the case passes on a new cluster, and on one that a4a6fed founded.

## tokens-with-equal-rights-are-one-tenant

**Tokens with equal rights were one tenant**

**Found by:** a model testing tenants.

**How it showed:** Two runs of `metalog token` with the same rights printed the same text. Once one application had its share of connections, the
other was refused.

**Cause:** A token was only its rights and their signature, and a tenant is a token's text.

**Fix:** `metalog token` puts a random number after the rights. Tokens without one still hold.

**Cost:** A token is up to 24 letters longer, and engines of earlier releases refuse it.

**Test:** `test_tokens_with_the_same_rights_differ_and_have_just_those` in tests/dispatcher/test_tenants.py.

## trim-doubles-a-tenants-stored-bytes

**A trim doubled a tenant's stored bytes**

**Found by:** A model acting as a tester.

**How it showed:** A trim inside a held batch of 1.5 MiB raised the count to 2.9 MiB, and the tenant's appends got `disk_full`.

**Cause:** The census counted held records below the trim point, and the bucket in which that point lay stayed whole.

**Fix:** The leader leaves out the held bytes that must be in that bucket: those of tags that began after the last dropped bucket, and any beyond what the earlier census and the dropped buckets had. It never leaves out more than the bucket has. So a trim can't raise the count of a tenant's own bytes.

Counting each tenant only up to its last dropped bucket would be exact. But that takes a walk of all held tags for each tenant, and a new field in the metalog's state. What remains is an error of at most one bucket, until the next trim.

**Test:** `TenantQuotas.ATrimInsideAHeldBatchCountsItOnce`.
