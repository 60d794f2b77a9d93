# Waiting calls lost 10 to 20 s at each return to an engine without storage

**Found by.** A model acting as a tester.

**How it showed.** Such an engine passes its trials, so a client tries it again now and then. A free lock or a ready job then took up to 21 s.

**Cause.** [A round had no bound](waiting-call-stays-with-a-newly-cut-off-engine.md).

**Fix.** The same. Such a return costs a second, as it does for an append.

**Test.** `Waiters.AreSentAwayIfTheirFirstRoundHangs`.
