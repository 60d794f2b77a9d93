# Calls on schedules used up an engine's files

**Found by:** A model acting as a tester.

**How it showed:** A tenant kept 5,000 `unschedule` calls going, and most of another's HTTP calls failed.

**Cause:** Each call opened a session with the dispatchers' password, which no share of connections bounds.

**Fix:** They share one such session for each thread. A caller's mark is shown by [the call that charges it](../../one-admission-for-calls.md).

**Test:** `tests/cases/scripts/security/schedule-calls-lock-tenants-out.py`.
