# Witnesses couldn't mend a small loss, since their entries began after it

**Found by:** the simulator's seeds 7007096, 7050322 and 7058160, and earlier by losses that had a witness's registration, which the random runs had left out since.

**How it showed:** Every sequencer lost a few entries, and no leader came: "a storage node has seen entries that every sequencer lacks".

**Cause:** A witness that had missed a committed entry took the next one, and dropped all before it. Its answer looked whole, so the leader never sent the rest. In the first seed the leader couldn't have: it had restarted, and its checkpoint had no committed entry.

**Fix:** A witness takes entries only if they continue its own, or if the leader says that it has sent all that a witness keeps. Every repeat is of that kind. A sequencer's checkpoint keeps as many committed entries, and so does one that is sent a snapshot. The random runs lose registrations again.

**Test:** `LostChunks.AreMendedThoughEachWitnessMissedOneOfThem`, `.AreMendedThoughTheyRegisterTheWitnesses` and `LostCheckpoints.*`.
