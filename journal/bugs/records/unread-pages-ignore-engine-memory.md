# Unread pages ignored `engine.memory`

**Found by:** a model testing tokens and limits.

**How it showed:** 1,000 connections asked for pages of 4 MiB and took none. An engine of four loops with `engine.memory` at 256 MiB reached 1.5 GiB.

**Cause:** Three bounds were constants for each loop: 256 MiB of answers not yet taken, 128 MiB of pages in a turn, and 64 MiB of buffers kept between
turns.

**Fix:** They are a half, a quarter and an eighth of the loop's memory, and at least 32, 24 and 16 MiB, so that the largest pages still fit. Pages of
held tags count too. The engine of the case reached 300 MiB (measured once).

**Cost:** With the default memory, a burst of pages is refused as `overloaded` sooner, and connections that hoard answers are closed sooner
(reasoned). A loop with under 64 MiB has more room for answers than its part.

**Tried in vain:** At least 8 MiB in a turn. That refused part of one client's 18 MB of small pages, which an older story expects.

**Test:** `FrugalTenants.OneRecordWakesNoMorePagesAtOnceThanTheMemoryAllows` in tests/sim/stories/tenants_test.cc, and the case itself, whose verdict goes
by memory alone.
