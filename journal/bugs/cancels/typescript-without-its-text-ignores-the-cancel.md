# Without its text, TypeScript takes a step after a caught error for a compensation

**Found by:** The model that wrote [the fix which reads the text](typescript-charge-after-a-timeout-ignores-the-cancel.md), as that fix's limit.

**How it shows:** Under Node's permission model, a charge that directly follows a caught `WaitTimeout` is retried through a cancel until it is made. The release before stopped it.

**Cause:** The model forbids the inspector, and code that is compiled to ES5 has no `catch` blocks. Nothing else tells that charge from a refund in the block.

**Fix:** Where the inspector is refused, the SDK reads the script's file, and uses it if its SHA-256 is the hash that the stack gives. The permission model lets a program read the modules that it loads.
The text only decides what a live run calls, so replays are as before. [A part stays open](typescript-with-a-changed-file-ignores-the-cancel.md).

**Cost:** One read and one hash for each script, when a cancel or a result first needs it (reasoned).

**Test:** The case of this name, and `tests/sdk/node_texts.js`.
