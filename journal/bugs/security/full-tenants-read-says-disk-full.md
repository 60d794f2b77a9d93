# A full tenant's read timed out as `disk_full`

**Found by.** A model that read the code.

**How it showed.** While the tenant's appends were being refused, its read of a key timed out for want of sequencers, and named the quota.

**Cause.** A call that times out is given the latest refusal of its token's session, which all that token's calls share.

**Fix.** A GET is never given `disk_full`.

**Test.** `test_a_full_tenants_read_that_times_out_does_not_name_the_quota` in tests/sdk/test_quotas.py.
