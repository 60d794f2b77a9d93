# One tenant fills the disks for all (open)

**Found by** a model testing tokens and limits. **It is still open.**

**How it shows.** One tenant fills `storage.capacity`, and another's first append fails as `disk_full`.

**Cause.** Storage refuses appends by its room alone, and knows nothing of tenants.

**Fix.** None was tried. It takes a quota for each token, which is a new feature, and the manual says that there is none.

**Cost.** None, since nothing was changed.

**Test.** The case of this name, which is expected to fail.
