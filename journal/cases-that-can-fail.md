# Cases that can fail
**The problem.** Any exception or hang in a case counted as a skip. A model that audited the tests showed it by running cases with `/bin/false` as the server: none failed. About 60 scripts
await a workflow's end in a `given`, so a workflow that stopped for good was a skip too.

**The options.**
- Counting the skips, and failing above some number, would still hide one broken case.
- Failing on every unmet `given` would fail machines that lack `strace`, and cases that must win a race against the product to set their scene.
- So there are three words. `given` is a step that the product must take, and fails. `needs` skips for a tool, a right or cores. `in_time` skips when the case has lost its own race.

**What it showed.** With `/bin/false`, a case now fails. We expected a handful of cases to fail under stalls, but all 248 that CI runs ended without a failure, with stalls of up to 1 s at a load of 150 on 32 cores.
Three cases had been skipped in every run of CI, for want of a newer Python, which `make test` now installs. Those that need an earlier release's build are still skipped there.

Ten cases went back into CI: three about safety from `timed`, and seven from `covered` whose stand-ins cover less.

With stalls of up to 3 s, 2 of 516 runs failed, and both were the tests' fault:
- The kit drew its ports from the range that `metalog up` draws from, so a node could take one first. That had been a silent skip, and would now have failed CI now and then.
- `undo-overtakes-a-charge-past-its-timeout` held its charge for longer than the three timeouts that an undo waits. It now has a `Stopwatch`. Two second readers found its 3 s so short that a real failure might be skipped, so the timeouts are four times as long.

## Tests that had been weakened
- `Scale.*` skipped when its generators missed their start. It now tries once more with 30 s to connect, and fails then.
- `test_dates` excused `unknown` if its engine had ever sent an append twice. It now asks whether it did during that call.
- `test_crowds` let `/healthz` fail for any reason, for a while. Only the lack of a leader is excused now.
