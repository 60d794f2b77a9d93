# A full tenant's follower got one page a second

**Found by.** A model that tried to break [the fix for a late save](../ordering/one-late-save-stops-a-followers-saves.md).

**How it showed.** Over its stored quota, a follower with a saved position got 220 of 3,500 records in 25 s.

**Cause.** Each page waited a second for a save that the quota refused.

**Fix.** After two saves in a row have failed, a follower makes none for 10 s, unless it has caught up. It now has all 3,500 in 4.4 s.

**Cost.** A crash in that time repeats up to 10 s of pages.

**Test.** `test_a_full_tenants_followers_do_not_wait_for_a_save_at_each_page` in tests/sdk/test_quotas.py.
