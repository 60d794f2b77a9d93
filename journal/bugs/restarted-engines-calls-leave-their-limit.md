# A restarted engine's calls leave their limit

**Found by:** A model. It is open.

**How it showed:** The only engine was killed and started again at once. A carrier with a limit of four then had eight calls.

**Why it is open:** The open calls go on counting only if [the engine is stopped, or another takes over](../../docs/managing-workflows.md#limits).

**Test:** The case of this name, which is expected to fail.
