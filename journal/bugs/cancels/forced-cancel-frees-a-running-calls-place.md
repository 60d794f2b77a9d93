# A forced cancel freed a running call's place

**Found by:** a model acting as a tester.

**How it showed:** A second after a forced cancel, the carrier had two calls under a limit of one.

**Cause, fix and test:** As for [a dropped step](../dispatcher/dropped-step-frees-its-place-under-a-limit.md).
