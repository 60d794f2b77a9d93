# `metalog config` gave one rack most of the sequencers

**Found by:** a model testing the operator's tools.

**How it showed:** Five hosts in racks of three, one and one got five sequencers, with no warning. Without the first rack, no append succeeded.

**Cause:** The number went by the hosts alone, and the warning only counted domains.

**Fix:** It takes three sequencers where those outlive any domain and five would not. It warns whenever one domain has half of them or more, and `--add` now warns too.

**Cost:** None.

**Test:** `HostList.GivesThreeSequencersWhereOneDomainWouldHaveMostOfFive`.
