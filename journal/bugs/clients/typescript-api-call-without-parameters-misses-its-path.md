# A TypeScript `api` call without parameters missed its path

**Found by.** A model that tested an earlier fix.

**How it showed.** `POST /v1/functions/resume` failed with "there is no such path".

**Cause.** One change left out the `?` of an empty query, while another added `&since=` to it.

**Fix.** The target always has its `?`.

**Test.** `tests/sdk/test_late_routes.py`, which had added that `?` itself.
