# A full disk with held records stayed full after a restart

**Found by.** a model testing disks.

**How it showed.** Full disks, with a quarter of the records held, were restarted. A trim of everything then freed nothing: held records are copied from one truncation point to the next, and all of them didn't fit at once.

**Cause.** [A boot gave all that it replayed one truncation point.](size-retention-stops-after-restart.md)

**Fix.** As there.

**Cost.** As there.

**Test.** `UnsizedLog.IsFreedByATrimAfterARestart`.
