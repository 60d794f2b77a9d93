# The profile's region was ignored

**Found by:** A model that wrote none of the product, on the real programs of 0.6.0.

**How it showed:** A region that `aws configure` had written wasn't used.

**Cause:** Only the variables were read.

**Fix:** The plugin reads the chosen profile, with AWS's library.

**Cost:** None.

**Test:** The case `profiles-region-is-ignored`.
