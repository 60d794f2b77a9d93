# Quotas that were set together timed out

**Found by.** A model that tried to break [an earlier fix](../cancels/late-quota-change-undoes-a-later-one.md).

**How it showed.** Of 500 changes for 500 tenants in one `gather`, up to 311 timed out.

**Cause.** Each depended on the one version of all quotas, so each round had one winner.

**Fix.** The leader remembers when it last changed each tenant's quota. A date fails only if it precedes that, or all that this leader remembers.

At first that needed cluster version 2, so the crowd still timed out until an upgrade was finalized. Now the engine asks in the new way at any version. A leader of 0.4.0 sees only a wrong version in that, so before finalizing a refusal is followed by the old question.

**Cost.** One more question for each such refusal. While a sequencer of 0.4.0 leads, a crowd from a newer SDK still has one winner in each round, which is one reason to upgrade the clients last.

**Test.** `test_one_date_serves_each_tenant_once` in tests/sdk/test_quotas.py, and `test_one_date_serves_many_quotas_before_finalizing` in tests/fixtures/test_old_data.py.
