# TypeScript dropped private fields that a compiler had put into a `WeakMap`

**Found by.** A model acting as a tester.

**Cause.** The encoder looked only for `.#` in a class's source.

**Fix.** It also refuses a class that [hands `this` over together with a map](../../values-and-names.md#instances-in-typescript).

**Test.** `tests/sdk/node_handover.js`.
