# An unheld run hardly advances beside steady signals (open)

**Found by.** A model that tried to break the latest fixes of workflows, at 439eaaa. The causes are its reading.

**Harm.** With three senders that each send one signal after another, 8 of 50 steps are recorded in 20 s. Held, or with the previous SDK, all 50 take 2 s. The result needs the same luck, and the unheld history may be trimmed meanwhile.

**How often.** Every time (blocking Python; TypeScript has the same code).

**Cause.** dfeac0c. `_recorder.py:191-197` retries a conditional append without bound if `_needs_conditions()`, as does `append_now` (70-76).

**Previous release.** Right (`--old`).

**Fix.** None has been tried yet, so there is no cost.

**Test.** The case of this name, which is expected to fail.
