# A dropped step frees its place under a limit

**Found by:** A model acting as tester. It is open.

**How it showed:** TypeScript workflows raced a limited step against a deadline. The carrier had four calls at once under a limit of one.

**Why it is open:** The place ends with the run's answer. If the run waited for the dropped call, the workflow's fallback would wait too, which defeats its deadline. The place should instead outlive the answer, which needs the dispatcher. That wasn't tried.

**Test:** The case of this name, which is expected to fail.
