# Quotas that were set together timed out

**Found by.** A model that tried to break [an earlier fix](late-quota-change-undoes-a-later-one.md).

**How it showed.** Of 500 changes for 500 tenants in one `gather`, up to 311 timed out.

**Cause.** Each depended on the one version of all quotas, so each round had one winner.

**Fix.** The leader remembers when it last changed each tenant's quota. From cluster version 2 on, a date fails only if it precedes that, or all that this leader remembers.

**Cost.** Until the upgrade is finalized, such a crowd still times out.

**Test.** `test_one_date_serves_each_tenant_once` in tests/sdk/test_quotas.py.
