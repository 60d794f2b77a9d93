# A `void` hid a later compensation in TypeScript

**Found by.** A model that tried to break [the rule for calls behind `void`](poller-begun-in-a-handler-never-stops.md), which brought it. a4a6fed has it too.

**Promise.** A cancel stops no step of a handler.

**How it showed.** After `p = c ? void log() : undo(); await p`, or after a `void x` that lacked its semicolon, the second unmarked step of `undo` was dropped.

**Cause.** The `void` counted up to the next semicolon or comma.

**Fix.** It counts only through the chain of names and calls that follows it.

**Cost.** A poller that a handler starts by `void o?.f()`, `void o.f?.()`, `void o["f"]()` or `void new K().f()` counts as a compensation again, and keeps its workflow from ending.
A model that tried to break the fix found that. It has no case of its own, and is a form of [the open bug](poller-begun-in-a-handler-never-stops.md). The fix stays, since the old bug lost a refund in silence.

**Test.** Two shapes in `tests/sdk/node_compensations.js`, which fails without the fix.
