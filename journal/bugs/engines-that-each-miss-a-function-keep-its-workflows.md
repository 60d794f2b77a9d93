# Engines that each miss a function keep its workflows

**Found by:** A model. It is open.

**How it showed:** Each of two engines couldn't reach one function that the other could. 11 of 20 workflows didn't run.

**Why it is open:** An engine gives way only to one that misses fewer functions, since they would otherwise [step down in turn](two-cut-off-engines-keep-calling-a-healthy-function-twice.md).

**Test:** The case of this name, which is expected to fail.
