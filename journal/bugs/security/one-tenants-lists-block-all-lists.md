# One tenant's lists held up everyone's

**Found by:** A model acting as a tester.

**How it showed:** A tenant with 200 tokens asked 800 times for its ended workflows, and hung up. Another tenant's list then timed out.

**Cause:** The catalog took turns by token, and a search had no deadline.

**Fix:** It takes turns by tenant. A search is answered at its timeout, and is then passed over. Lists also [wait for memory](../../one-admission-for-calls.md), which bounds each tenant's.

**Test:** `tests/cases/scripts/security/one-tenants-lists-block-all-lists.py`.
