# Calls on schedules escaped the stored quota

**Found by:** A model acting as a tester.

**How it showed:** A full tenant added 2.6 MiB in 4 s by repeating `resume_schedule`, which also undid an admin's pause.

**Cause:** Only setting a schedule asked a tenant for the admin right, though every change appends as the dispatchers.

**Fix:** The function that makes every change asks for it.

**Test:** `tests/http/test_every_route.py`.
