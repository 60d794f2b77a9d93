# Copied folders lower a lock's fence

**Found by:** A model. It is open.

**How it showed:** A frozen holder had the fence 62. After older copies of all folders were put back, the next holder got 2.

**Why it is open:** Copies leave no sign of a restore, so the fences get [no offset](restore-lowers-a-locks-fence.md).

**Test:** The case of this name, which is expected to fail.
