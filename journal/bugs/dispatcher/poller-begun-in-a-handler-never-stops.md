# A polling branch that a handler starts keeps the workflow from ending

This was open in 0.3.0, as described here. [The rules that replaced the guessing](../../cancels-and-claims.md) ended it.

**Found by.** A model that tried to break the latest fixes of workflows, at 439eaaa. The causes are its reading.

**Promise.** "When a run ends ... its other operations stop, but for compensations", and a failed `TaskGroup` stops its tasks. In TypeScript a compensation begins in a `catch` block or in a function "that those await".

**Harm.** No cancel or fault is needed. A fallback in a `catch` or `except` block starts a background loop of steps, and the workflow returns, or its group fails. It never ends, and the loop calls the outside system and grows the history for ever.

**How often.** Every time: TypeScript, asyncio, and an asyncio `TaskGroup`. All pass if the same fallback follows the handler.

**Cause.** Each of the loop's steps counts as a compensation, without bound. TypeScript: c319bda, `blocks.ts:54` takes a call for awaited if the `catch` block awaits *anything* later, even `void track(context)`. That contradicts docs/protocol/compensations.md. Python: a task inherits `is_handler` for life (`_branches.py:102`), so `_compensations.py:23-30` waits for ever. That is the documented rule, and older than these commits, but the hang is no known issue.

**Previous release.** All three end (`--old`).

**Fix, in part.** TypeScript no longer takes a call behind `void` for awaited, which is the documented rule. That costs nothing (reasoned). A call without `void` still counts if its block awaits later, since `jobs.push(undo())` looks the same. So does a `void` in a helper that the block awaits. Python is unchanged.

**Tried in vain.** A bound, in Python: once the workflow had its result or the step's group was held, only 32 more unmarked steps counted as compensations. The case then passed. But this made 33 of its 50 refunds and ended without a word, where today's code makes all (measured):

```py
except workflow.TerminalError:
    async with asyncio.TaskGroup() as tasks:
        tasks.create_task(refund_all(context))  # 50 unmarked steps
        tasks.create_task(context.step("recall", decline))
```

So did a `create_task(refund_all(context))` that the handler never awaits. These are the case's own two workflows with refunds in place of the tracking, so any bound, and any rule about tasks, ends both or neither.

**Why the earlier fix stays.** The old bug was worse. It dropped those refunds silently and for good, while this one shows as a workflow that keeps running, and a mark or a forced cancel ends it.

**Test.** The case of this name for asyncio. `tests/sdk/node_compensations.js` has `void`.
