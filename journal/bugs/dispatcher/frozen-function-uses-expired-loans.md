# Twenty steps ran under a limit of 16, when a frozen function woke with old calls in its socket

**Cause:** A loan's five seconds counted from the call's arrival. The dispatcher had written those loans off, and given their places to others. `RandomLoans` missed it, since its functions take their calls promptly.

**Fix:** A failure that is recorded after the lending ends a loan. The five seconds first went by the wall clocks, which left [the next bug](lagging-function-uses-a-dead-engines-loans.md).

**Test:** The case of this name.
