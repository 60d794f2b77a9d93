# A restart after a restore repeats an old SDK's lost step (open)

**Found by.** A model that tested an earlier fix.

**How it showed.** As [with today's SDK](restart-after-a-restore-repeats-a-lost-step.md), but the function had the SDK of 0.4.0. The restart needed no force, and charged twice.

**Cause.** A restart goes by the result's own word on the restore, and that SDK knows nothing of restores.

**Not tried.** The restart could compare the history with the backup's tail itself. The command line restarts through the C++ client, which would first have to ask engines for that number, as the SDKs do.

**Test.** The case of this name, which needs 0.4.0 and is expected to fail.
