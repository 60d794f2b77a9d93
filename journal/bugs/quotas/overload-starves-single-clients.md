# An overload starves single clients

**Found by** a tester who measured held shipments.

**How it showed.** With 100,000 functions on six cores, single reads waited 11 to 21 s, while the median step took 0.2.

**Cause.** Appends with links lost their credit to plain ones at busy disks. The clients whose windows they filled were told again and again to send less, and a small window never caught up with its rivals.

**Fix.** Such appends tolerate three times the delay, and small windows grow faster than large ones. [The journal](../../who-starves-in-an-overload.md) has the trace, the figures and what is left.

**Cost.** A crowd of clients with very small windows sends more in each round after a cut.

**Tests.** `BusyDisks.AppendsWithLinksKeepTheirCredit` and `Window.OneThatHasBecomeSmallCatchesUpWithItsRivals`.
