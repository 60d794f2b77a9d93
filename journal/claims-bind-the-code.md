# A claim is the only evidence of a call

Sixteen cases lost a refund, charged twice or halted for good. Two causes were behind most. Inner steps and plain starts had no claims, so each reader guessed about their calls.
And a claim's end meant both "no longer running" and "may be forgotten", though a lost answer closes a claim too.

## The rule
Every call of every step has a claim, which belongs to one try. The claim binds the code as a record does, until the step has an outcome or an operator abandons it. A step is in doubt unless its records prove the opposite.

- A claim lists its run's unrecorded patches, and makes `patched` false for any other.
- In a history of 0.3.0, each step that was reached before the first claim may have been called.
- Only the log's times end a call. Calls under the shared eighth claim have none, so an undo behind it waits for one timeout.
- Abandoning is one record, which covers the steps that the halt has named, or all if it had 32 or more. The server still closes the claims that the run has named, since 0.4.0's SDKs go by that.

A rollback past a step that has only failed now halts at once. The old behaviour can't be kept safely, since a refused call and a lost answer leave the same history. Such a workflow already halted from its eighth failed run on.

0.4.0 ignores the new fields and records without harm, so the format stays. Its closed claims don't bind, since its workflows may have gone on past them.

## What failed
| idea | why not |
| --- | --- |
| Append the patch's record with the claim | The case `patch-outlives-old-codes-step` then books 25 cents for 25 euros (tried). |
| Bind closed claims only for steps with an undo | A step that is renamed under `patched` still charges twice after one lost answer. |
| Put every outer step in doubt after an inner success | Restarts that are safe would be refused (reasoned). |

## Why random sagas had found nothing
They vary the program, and these bugs need a particular past. They also renamed no step whose answers might be lost, which they now do.
`Doubt` tries all 480 combinations of one step, two faults, two deploys, nesting and `attempts`, in each SDK. With 0.4.0, 36 keep a charge, and so do 16 of 64 that begin with an older history. Now none does (measured).

## Cost
Each inner step takes one more append, and each start of a child one more record. Starts that begin together share an append. A run whose operations overlap reads its history after a claim of a step with `attempts` or an undo. Steps in turn cost as before, plus 13 bytes.
