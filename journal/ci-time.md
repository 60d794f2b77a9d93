# CI's stages overlap

CI took 30 to 33 minutes on 32 cores with a cold cache, against a limit of 25. Its stages ran one after another: lint 410 s, the sanitized build and tests 893 s, fuzzing 45 s, and the plain
build and tests 631 s (measured). The tests on real processes mostly wait, so many cores were idle for half of that time.

The figures below were measured on a busy machine.

| change | gain |
| --- | --- |
| clang-tidy 22 in place of 14. It no longer searches the system's headers. | One file of stories takes 8 s of CPU and not 26. Every earlier check stays on. Of the checks that are new in 22, those that found only matters of taste are off. |
| Lint, fuzzing and the sanitized simulations run beside `make test`, at idle priority. | They need about as much CPU as that leaves unused (estimated). The kernel gives a waking test their core at once. |
| The two builds run together. | Each fills the other's last minute, in which few files are left (not measured alone). |
| Long Python files run in parts, and long simulations start first. | The conformance cases took 345 s in one process, and the old archives 225 s. Each now has five. |
| Tests of the SDKs' own logic don't run again under sanitizers. | Four of them took 1,886 of the sanitized tests' 20,600 s. The conformance cases, and the files that reach server code of their own, still run there. |

## What was rejected
- **Huge pages for the compilers' heaps** saved a third for clang-tidy 14, but 9% for 22, and nothing for g++.
- **`-O1` for the tests' own code** saved 22% of one file's compile time. Headers' inline functions would then differ from the released ones.
- **Overlapping the builds with tests** would add their gigabytes of writes to every sync that a test waits for. Not tried.
- **More real-process tests at once** would make failures by chance more likely, and those cost far more than minutes.
- **A fixed seed for the fuzzers** doesn't make them repeat. Of 12, five took another path from the start, and at least four more did so later. [More was needed](tests-under-stalls.md#a-third-search).
  One longer run failed within seconds: a hold's entry could claim an end of zero, which no writer makes, and was written back shorter. The reader now refuses it.

Work at idle priority can starve, so nothing in it may go by the wall clock. The simulator's limit for a seed that hangs now counts CPU time.

## The result
A whole run on 32 cores took 984 s where it had taken 1,830 to 1,980 (measured once, with a partly warm compiler cache). The builds ended at 245 s, lint at 662 s, and the tests and sanitized simulations at 810 s.
