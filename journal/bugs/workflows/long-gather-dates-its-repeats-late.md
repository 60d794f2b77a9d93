# A long `gather` dates its later appends late, so a repeat makes a second record

**Found by.** A model that tried to break the fixes of dates and forgetting, at 439eaaa. The causes are its reading.

**Promise.** Late appends: "If a record with an append's ID existed at any time during the call, and has since been trimmed, the append makes no second record."

**Harm.** A second record for one ID, acknowledged as new.

**How often.** Every run, with a list that is longer than `max_pending` (100 in the script, 200,000 by default) or `max_pending_bytes`, and a trim during the call. A slow generator does it at any size, with the default settings (seen once, with a trim after it had yielded the repeat).

**Cause.** `clients/python/src/metalog/_blocking.py:78` calls `dates.begin` for each part as it is submitted, after `run` (line 52) has waited for room for the earlier parts. A list's requests should all have the beginning of `run`.

**Previous release.** a4a6fed has it too. 6384439 missed this path.

**Fix.** `gather` notes its beginning once, before it takes its first request, and every request gets that.

**Cost.** One reading of the clock for each blocking call, reads too (reasoned).

**Test.** The case of this name.
