# Cancelling and compensating without guesses

## The problem
Release 0.3.0 stopped every step at a cancel, but for those that it took for compensations. It guessed that from Python's frames and bytecode, from JavaScript's source text, and from
asyncio's private fields. Each fix of the guess bred another find. Twenty cases were open, which lost a refund, charged twice or hung, and the guess cost TypeScript 37% of its rate.

A second guess was whether another run might be calling a step. It went by the dispatcher's timings, and a proxy's repeat or a cold start fooled it.

## What a cancel stops
| model | verdict |
| --- | --- |
| One cancel, to whatever is pending | It is right for waits. For steps it loses a refund that a declined card began just before the cancel, and it misses queued jobs. |
| A lasting cancel, with shielded scopes | A forgotten shield skips the refund. So only an operation that asks for it gets a lasting cancel. |
| Ending between steps | The workflow's own handlers can't compensate. This is `cancel --force`. |
| An undo beside its step | Adopted. Alone it wouldn't protect an ordinary `catch`. |
| Failing whenever a branch outlives the function | It would halt every `Promise.race`. It is kept for the cases in which only the author can tell. |

So nothing stops a plain step. The price is that a forgotten option charges after a cancel. We chose that over a forgotten option that loses a refund in silence, since a late charge mostly looks like a later cancel.

A prototype finished 128 histories that 0.3.0 had left in the middle of a cancel, with unchanged programs (measured). In 54 the books were the same, and in 49 every refund was made but so were unmarked charges.
In 14 the run failed loudly, 7 kept waiting at an unmarked queued wait, and 4 made a queued delivery.

## Claims
A run appends a claim before it calls a step. That ends the second guess, and lets renamed code see a call that has no outcome yet.

| design | appends for five steps | workflows a second |
| --- | --- | --- |
| 0.3.0 | 7 | 1,631 |
| The outcome is given early, and shares an append with the next claim | 8 | 2,135 |
| Each claim has its own append (chosen) | 12 | 14% fewer than that |

These are measured medians of four short runs by turns, on three cores of a busy machine, with TypeScript. The finished SDK was measured likewise, three times, on four cores of a much busier one, with the same servers for both:

| SDK | workflows a second | the function's CPU, µs |
| --- | --- | --- |
| 0.3.0 | 963, 1,049, 1,018 | 1,007, 945, 949 |
| with claims | 1,304, 1,306, 1,363 | 744, 720, 723 |

That is 1.3 times the rate, and regaining the 37% would take 1.6. The profile is flat: appends take 17%, garbage 12%, promise hooks about 10% and making claims 7%.

The early outcome is in the commit be37352f. No call or signal could follow from an outcome that was never recorded. But a step that had returned could be called again.
If the code after a step kills its process, as a parser that runs out of memory would, the step's email is sent in every run, for ever. The property tests had to be loosened for it, too. So it was taken out.

Two other ways to save the append were only reasoned. A claim that is sent while the function already runs protects nothing if that run is cut off. A claim for the step that came next in earlier workflows can't be told from a rename when the prediction is wrong.

Random sagas found that two versions of the code could each claim a step that the other lacks, after which both halt. The loser of a conflict had appended again without a condition, as it must under a stream of signals.
Now it checks its code first. We guessed that this was needed only if the conflict was with a claim. One saga in about 2,000 lost first to a signal, so a claim now keeps its condition for three more tries.
After that, 5,000 sagas kept their books through 397 killed processes, 1,496 doubled calls and 10 restores (measured). The 583 that a restore cut short were only checked for repeated effects, since an undo can't follow a charge whose record is lost.

## Attempts
`attempts` counted only exceptions, so a step that killed its process was called for ever. Now each call of such a step has its own claim, and the claims are the count.

- One claim for each run, plus a record for each failure, counts a crash during a backoff twice.
- Recording the failure as soon as the claims are used up lets an undo overtake a slow last call. So the last claim is also a timer, of the function's timeout.
- Not counting a crash that a neighbour may have caused would allow more calls than `attempts`. So every claim counts, and the dispatcher calls a step alone after two lost calls, or before a last attempt that follows one.

## Keys
The prototype put the input's sequence number into every step's key. Then a start that is repeated after a restore charges twice. Only the caller knows whether it means a repeat,
as [the bug's story](bugs/state/reused-id-repeats-step-keys.md) shows, so it says so with `key`.

## Errors in minified code
`instanceof` on a replayed error compared class names, which a minifier gives to other classes in the next build. A `name` field survives, but shows only on an instance, so the SDK constructs each class once.
Always going by `name` would join classes that share one, and a registry would break every program. So a class goes by `name` only if its own has up to three characters, and fails the run if it then has none.

## What a second reader found
A model that wrote none of this wrote twelve sagas from the guide alone, and ran 1,400 of them in three forms, with cancels, declines, lost answers, crashes and hangs. One had wrong books (measured):
with `attempts=1`, the undo overtook a charge that outlasted the timeout. [Two rules](#an-undo-waits-for-its-steps-calls) now prevent most of that.

Reading the code found more. All of these were then seen to fail, and are fixed:

| what went wrong | the rule now |
| --- | --- |
| A charge lost its answer, its retry was refused, and nothing undid it. The mock banks gave one key one answer, and real ones may say "in use" or "sold out". | A `TerminalError` rules out the undo only if it came from the step's only call. |
| A slow twin started a cancellable child after the cancel's handler had found none to stop. | Such a start is claimed, like a step. |
| An undo returned a `Response`, which isn't JSON, so the earlier undos never ran. | An undo's result is ignored. |
| A cancellable step was retried, and succeeded, 2.8 s after the cancel. | A run reads on before each retry. |
| A workflow that 0.3.0 had left in its first step got no undo. | An old history needs no sign of a run to be in doubt. The command line and HTTP named an old format, for the sake of old functions, so an early cancel ran a needless undo. They now name the new one. |
| A bundler's `Declined2` wasn't `Declined`, two classes called `Failure` matched each other, and a workflow could catch the error about a minified class. | The declared `name` decides in the first two, and that error ends the run. |

Of 5,000 further random sagas, one got stuck (measured). Two versions of the code had each stopped a step that the other lacks, and recorded that, so neither fitted the history.
After a stop, appends now keep their condition as a claim does. Letting the stop itself halt other code would need an operator for a step that was never called.

With all of these rules, 5,000 more kept their books through 402 killed processes, 1,504 doubled calls and 10 restores (measured, with `random-sagas-keep-the-books --workflows 1000` and the seeds 301 to 305).

Three surprises follow from the rules, and are only described in the guide. A Python lambda in a loop undoes the last item each time.
A race in a cancel's handler fails the run unless its loser is dropped. And a loser that wasn't dropped takes the one cancel, if the other branch is at a wait with `cancellable=False`.

## An undo waits for its step's calls
Only a step with `attempts` waited for its last call's timeout. A twin's `TerminalError`, or a stop, let the undo go at once. Now every claim of a step with an undo is a timer, and an undo in doubt awaits the last open one.
A process also counts its running calls by key, and such an undo fails while there is one. A promise that never settles thus holds up the refund until another process gets the call, and `show` says why. We chose that over wrong books.

- An undo whose step has a value waits for nothing. The key already makes a late call harmless, and waiting would delay refunds after every crash.
- A late call that succeeds could run the undo again. With the same key the outside system would drop that, and with a new one it might refund twice.

No SDK can know of a call that outlasts its timeout in another process. The undo must void `done.key` for that, as the case `undo-overtakes-a-charge-past-its-timeout` shows.

## Polling loops and the cancel
The interruption waits until no step is under way, and a sleep still ends meanwhile, since it may be a step's deadline. So plain polling loops could hold it up for ever.

| option | verdict |
| --- | --- |
| Wait only for the steps that had begun at the cancel | A branch with two steps before its wait would miss the one interruption, and fail the run. |
| Stop every sleep that begins after the cancel | A plain step that hangs would lose its deadline. |
| Count all steps since the cancel | A wide fan-out would pass for a loop. |
| Count along each chain of outcomes (chosen) | Only a loop makes a long chain, and the history determines it. |

A chain's sleeps stop first, after 10, so overlapping loops come to rest and all get `Cancelled` together. A loop that never sleeps is left running after 100 steps, and the waits beside it are interrupted.

## Many children
Each child's start read the history for itself, so 4,000 children read 1.8 GB. Concurrent reads are now shared, a child's result is looked up by its record, and a run with a long history waits for news about as long as a replay would take.
These are single measured runs on a busy machine:

| children | read | seconds | memory |
| --- | --- | --- | --- |
| 4,000, TypeScript | 4 MB | 5 | 152 MB |
| 30,000, TypeScript | 28 MB | 20 | 595 MB, or 329 with Node's heap limited to 250 |
| 30,000, asyncio | 36 MB | 64, of which 40 are CPU time | 371 MB |

Starting only 512 at a time saved 6% of the memory, and wasn't kept.
