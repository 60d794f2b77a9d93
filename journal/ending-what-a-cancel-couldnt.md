# Ending what a cancel couldn't

## The problem
In 0.5.0, the only way out of a plain loop, a step that keeps failing, or a `KeyError` outside a step was `--force`, which runs no undo. A workflow that was cancelled before its first run still charged, and Python's undos in a loop refunded the last customer each time. A case on real processes showed each of these.

All counts here are measured, once, and none depends on speed.

## What a plain step does at a cancel
Three other defaults were built in both SDKs, and run against 9 open cases and 114 closed ones. The closed ones were written for earlier rules, so they favour the first row.

| a cancel stops a plain step | open cases that pass | closed cases that fail |
| --- | --- | --- |
| never (kept) | 0 | 0 |
| until the function has been given its first error | 5 | 13 |
| once, as in Restate | 6 | 16 |
| always, as in Temporal's TypeScript SDK | 8 | 33 |

Of those 33, 29 gave wrong books, mostly by a refund that was skipped with no error. The first row's wrong side is a late step, which a slightly later cancel would have allowed too.

## A handler's plain wait
One default still loses a refund: a handler waits for a parcel's return, and the cancel interrupts that wait. The untried cure was to spare each plain wait that begins after the function was given a failure. The commit bbf07745 has it, with its script.

The script's 54 workflows cover three SDKs, three kinds of failure, and a step or none before the wait. Each is cancelled at the wait, and then gets its signal. A third go on to a refund, a third to a plain shipment, and a third to a cancellable one.

| waits are spared after | refunds lost, of 18 | cancelled orders shipped, of 18 | cancellable orders that ignored the cancel until their signal, of 18 |
| --- | --- | --- | --- |
| nothing (kept) | 18 | 0 | 0 |
| a step's failure, until the next success | 15 | 3 | 3 |
| a step's failure | 12 | 6 | 6 |
| any of a step's failure, a timeout and a child's failure, until the next success | 9 | 9 | 9 |
| any of those | 0 | 18 | 18 |

Every rule ships one order for each refund that it saves. That is no accident: the two programs differ only in what the step after the wait does, so their histories are equal when the cancel comes. The rules also make programs wait that had marked everything as the manual says. The 121 quick closed cases about cancels all passed under the third and the last rule, so they would not have shown this.
So the rule was taken out, and this is a limit.

## The first steps
A prototype simply stopped the steps with which a workflow begins. Reading ordinary programs against it showed two new ways to wrong books:

- `try: charge(); wait() except Cancelled: refund()` refunds a plain charge that was never made.
- `try: dhl() except TerminalError: ups()` takes the cancel for a failure. It books the fallback, and its later wait is no longer interrupted.

Ending the workflow without calling its function avoids both, but loses the refund of a handler whose starter had charged. So the stop is only tried, as a belief of the replay and with no record. If the function then ends, the run claims the stops, and the log decides against a twin that calls. If it begins anything else, the round is replayed as in 0.5.0. That costs one short replay, and a wrong guess only makes a late step.

## `stop_steps`
It is a second note, so that it can follow a cancel. Its prototype stopped only steps. That left three ways never to end, and each now has a rule:

| what went on | the rule |
| --- | --- |
| a plain wait that began after the cancel | It ends at the note's position, so all runs agree with no further record. |
| a loop that catches every error | After 1,000 errors the function is given up, as below. |
| a loop with checkpoints, each of which ends its round's undos | It is given up at the next one. So no checkpoint has to carry the note. |

The note names version 7. An older SDK that ignored it would go on charging in silence, and its refusal shows what to do.

## Code that fails outside a step
The first design took the failure for the function's result, and ran the undos. But an undo often has the same bug, and the deploy that mends it mends the function too. That then passes the point of failure, doesn't reach the undo that has begun, and halts for good. So the decision is recorded, as `workflow/gave_up`. Later replays run any code only to learn the undos.

The first version asked only that the failing code reach every step. A bad deploy can do that and still fail before a wait, whose handler would refund after a rollback. So a suspension past the point of failure also makes the cancel wait, and only `stop_steps` overrules that.
A failure after the function was given `Cancelled` may be a handler's bug, or only `throw new Error(..., { cause })`. Waiting would strand the second, so the workflow ends, but as `failed`.
A second reader then found wrong books in that rule. A workflow had caught its cancel and refunded by hand, and a bad deploy days later gave it up, which refunded again. So once the function has begun anything after its cancel, only `stop_steps` gives it up.

A step whose result isn't JSON now fails for good, like one that is too large. Before, a deploy could mend it, but its effect was repeated until then. A restart goes on from that step.

## Undos in a loop
| option | verdict |
| --- | --- |
| Bind each variable at the step | It breaks an undo that reads the step's own result, or a later stage. |
| Refuse undos of one line whose variable differed at their steps | It misses a loop that has gone on after its only undo, and a comprehension whose coroutines begin later. |
| Refuse any variable that has changed since the step | It stops programs that mean that. |
| Refuse it only if a loop has changed it (chosen) | The evidence is a second undo of that code, or else the source's syntax tree. |

It can't see an object that a loop fills again, or a single undo whose function lies outside its loop or has no source. A second reader found that it also missed partials, methods, shared helpers and one variable that two steps use in turn, which it now finds. That last check then held up a sound program, which replaced `order` with a newer copy, so it looks only at strings and numbers.

## Closed signals
The shard refuses signals while it has `workflow/closed`. Appending that again in each round would leave a gap after a trim, so checkpoints carry its number, and no run releases it. A workflow that closes its signals is about to end, so the space seldom matters.

## The proofs of the limits
Each of [the manual's limits of workflows](../docs/limits.md#workflows) rests on two programs with one history, and each pair was checked by reading. Two are weaker than that sounds.
A cancelled asyncio worker could be told from a clerk by looking inside asyncio's queues, but that [was tried, and lost refunds](held-tasks.md). And last attempts could run in groups if a step might be called once more than its `attempts`: a prototype took 4.3 s for twelve in place of 12.6 (measured), and called a killing step four times.

## Where it meets other features
| feature | |
| --- | --- |
| trims and holds | Both notes lie in the last round, which is held. `workflow/closed` is kept by its number. |
| erasures | The notes are the workflow's own records. An error's text goes with them. |
| restores | A restored history may lack calls, so its first steps aren't stopped, and giving up undoes its unclaimed steps in doubt. |
| upgrades | The servers only append notes that any dispatcher takes for a wake-up, so they need no gate. Only the new records name version 7. |
| quotas | A full quota refuses these notes as it does a cancel, and the caller is told. |
| late attempts | Over HTTP both calls need `upto`, as a cancel does. |

## Checks
`random-sagas-keep-the-books --stops` adds `stop_steps` and faulty code to the drawn sagas. With the seeds 11, 13 and 14, 1,800 of them kept their books through 159 killed processes, 672 doubled calls and 3 restores, and 166 were given up.
Its first runs reported three sagas whose cleanup step wasn't made. Their code had failed at once, so that step was their first, and they were cancelled before it. That is the rule, and the check now allows it.
After the rule for functions that have gone on, one saga waited for `stop_steps`, as it should, and the script now sends that. But its `show` named the `Cancelled` in its group of errors, and not the bug beside it, which is mended. 800 more sagas then kept their books.

## The rules in detail, as of 0.6.0

In each of these cases, two ordinary programs make the same calls and leave the same history, and they need opposite answers. So only your code can say which it is.

- when: what happens: why: do this
- A handler is at a plain wait when a [cancel](../docs/cancelling.md) comes.: The wait raises `Cancelled`, and **a refund after it isn't made.**: A wait for a return looks like the wait for customs after a fallback carrier.: Refund with `undo=`, or give the wait `cancellable=False`.
- A Python undo reads a dict, a list or an object that changes after its step.: If the step's loop has overwritten a part of it that the undo reads or passes on, the run fails before any undo. After any other change, such as an addition, the undo sees the newest value.: A request that is filled again looks like an order with a running total, and a growing request like a table of receipts.: Bind a copy, or just the values that the undo needs.
- Plain steps are still to come at a cancel, as behind a limiter.: They are made.: A queued charge looks like a refund.: Give them `undo=` or `cancellable=True`.
- Plain waits queue at a limiter in TypeScript.: Those that begin after the cancel keep waiting, and so do their refunds. `show` names the wait.: Such a wait looks like a handler's.: Give them `cancellable: true`, or cancel with `stop_steps`.
- A loop makes plain steps, or races them against sleeps.: A cancel reaches it only after 10 sleeps or 100 steps, and never if it has no wait or makes frequent checkpoints.: An endless loop looks like a batch that refunds at its end.: Make its steps cancellable, or cancel with `stop_steps`.
- A race's loser or a background poller makes plain steps.: The result waits for them, and `show` names the step.: They look like a compensation that is under way.: Make them cancellable, or cancel with `stop_steps`.
- An asyncio worker is cancelled in a plain step.: It goes on to its next operation, and may take an item from a queue on the way.: It looks like a clerk that takes a refund from there.: Give that step `droppable=True`.
- A step follows the last wait for a signal.: A signal that comes during it is accepted, and listed as untaken.: It looks like a loop that will wait again.: Call [`context.close_signals()`](../docs/workflows.md#signals) before those waits.
- Both paths of a [patch](../docs/workflows.md#changing-the-code) begin with the same steps and waits, and a release without the call serves beside one with it.: `patched` is false for a workflow that the newer release has begun.: Its history looks like one from before the patch.: Keep the call for one more release, and ignore its answer.
- A deploy changes the steps of a patch's old path, and the new path has the steps that a workflow has recorded.: `patched` is true, unless that workflow has run since the call was added.: It looks like a workflow that began while the change was deployed without the call.: Change an old path only under a patch of its own.
- A deploy cuts off steps that then have one attempt left.: Those attempts run one at a time, except on AWS Lambda.: A deploy looks like a step that kills its process, which would cost its neighbours their last attempts.: Give steps at least three `attempts`.
