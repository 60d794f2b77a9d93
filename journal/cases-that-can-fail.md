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
