# A polling branch that a handler starts keeps the workflow from ending (open)

**Found by.** A model that tried to break the latest fixes of workflows, at 439eaaa. The causes are its reading.

**Promise.** "When a run ends ... its other operations stop, but for compensations", and a failed `TaskGroup` stops its tasks. In TypeScript a compensation begins in a `catch` block or in a function "that those await".

**Harm.** No cancel or fault is needed. A fallback in a `catch` or `except` block starts a background loop of steps, and the workflow returns, or its group fails. It never ends, and the loop calls the outside system and grows the history for ever.

**How often.** Every time: TypeScript, asyncio, and an asyncio `TaskGroup`. All pass if the same fallback follows the handler.

**Cause.** Each of the loop's steps counts as a compensation, without bound. TypeScript: c319bda, `blocks.ts:54` takes a call for awaited if the `catch` block awaits *anything* later, even `void track(context)`. That contradicts docs/protocol/compensations.md. Python: a task inherits `is_handler` for life (`_branches.py:102`), so `_compensations.py:23-30` waits for ever. That is the documented rule, and older than these commits, but the hang is no known issue.

**Previous release.** All three end (`--old`).

**Fix.** None has been tried yet, so there is no cost.

**On paper.** An endless loop of unmarked steps can't be told from a long loop of refunds, so only a bound ends the hang, and a small one loses refunds. It could count the steps since a result, a cancel or a failed group began to wait: few for a branch that outlives its handler, and many otherwise.

**Test.** The case of this name, which is expected to fail.
