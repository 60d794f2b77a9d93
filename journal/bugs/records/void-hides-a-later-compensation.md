# A `void` hid a later compensation in TypeScript

**Found by.** A model that tried to break [the rule for calls behind `void`](../dispatcher/poller-begun-in-a-handler-never-stops.md), which brought it. a4a6fed has it too.

**Promise.** A cancel stops no step of a handler.

**How it showed.** After `p = c ? void log() : undo(); await p`, or after a `void x` that lacked its semicolon, the second unmarked step of `undo` was dropped.

**Cause.** The `void` counted up to the next semicolon or comma.

**Fix.** It counts only through the chain of names and calls that follows it.

**Cost.** The chain was first drawn too narrowly, which [brought a hang back](optional-call-behind-void-never-stops.md).

**Test.** Two shapes in `tests/sdk/node_compensations.js`, which fails without the fix.
