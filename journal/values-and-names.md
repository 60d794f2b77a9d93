# What a caller hands over

Three reports had one kind: the SDK stored something other than what it was given, and said nothing.

- TypeScript's `context.apply` kept a reference to its operation. An order for 1, 2 and 50 took 50 three times.
- TypeScript's queues and states stored a `Blob`, an `Error` and four other kinds as `{}`.
- A member of a Python `(str, Enum)` was `press` in a tag and `Name.PRESS` in a lock's name, so the lock had two holders.

The cause was that each SDK had two encoders for values, and three ways to turn a name into text. Now each has one module for values (`_handover.py`, `json.ts`) and one for names (`_naming.py`, `naming.ts`).
`tests/sdk/test_handover.py` tries every call, and fails if a new Python call takes a value and isn't in its table.

## The late read was wider than reported
The report named one call. Trying all of them found 13 more in Python: a coroutine reads its arguments only when it first runs, so `gather(*[context.apply(..., op) for ...])` has the same fault, and so do `append` with a reused buffer, starts, signals, children and the filters of `cancel_all`.
A blocking `context.apply` read its operation again for each retry. In TypeScript, `run`, an undo's signal, a transaction's keys and the options of `release` were read late. The last one could release a whole tag in place of its older records.

| way to take a coroutine's arguments at the call | result |
| --- | --- |
| Encode in a plain function, and return the coroutine. | It costs nothing, but errors come at the call and not at the `await`, and `inspect.iscoroutinefunction` says no. Frameworks that ask that would never await a signal. |
| `copy.deepcopy` | It takes two frames for each level, and a value may have 499. It can't copy a `memoryview`. |
| **A wrapper with a function's attributes, which copies only containers.** | `inspect` and `unittest.mock` take it for a coroutine function, also in Python 3.11, which can't mark one. |

The first wrapper added 4 µs to each asyncio append. It now skips the copy if all arguments are text, bytes or numbers, and adds 1.3 µs (measured once each, on a busy machine).

A value that must be refused is still refused where it was: in the step for `context.apply`, and only if it is needed for `run`, whose later calls may pass any input.

## Names: refuse, and don't choose
Using an enum's value everywhere is the obvious fix, but a program that has used the member on both sides would find its jobs stranded under `Name.MAIL`. So a name with two spellings is refused, and the message has both.
Where the value was already used (tags, keys, events, IDs, a step's limit, a start's labels) nothing changes, since the other side is now either equal or refused. A step's name keeps its printed spelling, because histories have it.

Refusing all that isn't a `str` would be simpler, but would break `Lock(client, uuid)` and `time_zone=ZoneInfo(...)`, which mean just what they print. So only bytes, and objects with no text of their own, are refused.

## Instances in TypeScript
A workflow refuses every instance. The same rule for queues would break each program that puts a plain data class. Accepting any instance with a public field, as the first prototype did, loses the private fields of a class that has both.
JavaScript shows private fields only in a class's source, so the encoder looks there. A compiler for an older target moves them into a `WeakMap`. Its helpers' names don't survive minifying, but the constructor must hand over `this` together with the map, and a public field is named by a string there. So a class is refused if its source has `.set(this,` or `(this, name`, apart from a few calls that keep nothing, such as `Object.assign`.
That was tried on 64 builds: tsc, esbuild, SWC and Babel, for targets from ES5 on, each also under three minifiers. Every class with a private field was refused. Plain data classes pass, apart from minified ES5, where Babel's check of a constructor's call looks just the same. Those need a `toJSON`, as does a class that calls `validate(this, schema)`.
Calling an instance's getters on a copy of its public fields would find a `WeakMap` without the source, but not one that only methods read.

## What a Python undo reads
The first check compared an undo's variables with their values at its step. It missed a dict, a list or an object that the loop filled again.

| option | result |
| --- | --- |
| Put back what the undo can reach, as of its step. | `receipt = context.step(..., undo=lambda: refund(receipt))` would get the receipt before. |
| Stop if anything that it can reach has changed. | It stops a running total, a client's counters, and an order whose stage moves on. |
| **Stop if something that it *reads* was *overwritten* by the repeating of its step.** | It finds the 15 shapes in `test_loop_undos.py`, and spares the valid ones there. |

The reads come from the undo's bytecode, as paths such as `order["id"]`, and are followed through partials, wrappers and the user's own methods. A value that is passed on counts as read whole. What the undo changes itself is shared on purpose.
A step counts as repeated if two undos of the same code saw different values, or if a loop around its call writes to the variable. Nothing tells any other later change from one that is meant, such as `stage = "shipped"`.
The first version stopped one of our own tests, whose steps change a bank in memory that the undos read. So a run that finds a change replays the workflow once more. That calls no step, and only what the workflow's own code changes is left.
It also lost what the first check had: comparing only the parts of a value let a loop's variable go from `None` or `[]` to a fuller item. So which object a variable names is now a read of its own.

## Where it meets other features
No record's format changes, so trims, holds, erasures, restores and quotas see nothing new. Upgrades do:

- A replay compares a signal with the recorded one. If an earlier SDK has sent the late value, the round is replayed with that, and the workflow goes on.
- If an earlier SDK applied a misread operation and died before it recorded the step, the repeat gets `id_reused`, and `show` reports it. Those books are wrong already, so it is left to an operator.
