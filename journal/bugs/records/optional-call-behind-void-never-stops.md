# A poller behind `void o?.f()` kept its workflow from ending

**Found by.** A model that tried to break [the narrower rule for `void`](void-hides-a-later-compensation.md), which brought it.

**Promise.** When a run ends, its other operations stop, but for compensations. A call behind `void` is none.

**How it showed.** A `catch` block started a loop of steps by `void o?.f()`, `void o.f?.()`, `void o["f"]()` or `void new K().f()`, and then awaited something else. The workflow never ended (4 of 4 forms).

**Cause.** The chain behind `void` went on only through a dot or a call.

**Fix.** It also goes on through `?.`, an index and `new`.

**Left.** Brackets directly behind `void` still count as awaited. That is `void (async () => {...})()`, and `?.` once it is compiled for a target below ES2020. Exempting them would drop the refund of
`void (done = undo()); await done` in silence, which is worse. They are forms of [the open bug](../dispatcher/poller-begun-in-a-handler-never-stops.md).

**Cost.** None (reasoned).

**Test.** The case of this name, and four shapes in `tests/sdk/node_compensations.js`. All fail without the fix.
