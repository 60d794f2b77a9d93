# The TypeScript SDK ignored options that it didn't know

**Found by.** A model acting as a tester.

**How it showed.** `{ if_last: 0 }` appended though the condition was false, and an undo in the place of the options was never run. `tsx` checks no types.

**Cause.** Options were only destructured.

**Fix.** Every public call passes them to `checkOptions`, which also refuses what is no object. A call without options refuses a further argument, as in `move(client, id, to, { dryRun: true })`. Only `job.ack` doesn't, since it is handy as a callback. In a workflow the mistake ends the run, so no `catch` hides it.

**Cost.** A loop over the options' names in each call. A program that passed an unknown one now gets a `TypeError`, and an unfinished workflow that does waits for mended code.

**Test.** `tests/sdk/node_options.js`, which also fails for a new call that it doesn't list.
