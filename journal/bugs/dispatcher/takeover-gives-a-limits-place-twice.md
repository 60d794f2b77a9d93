# A takeover gave a limit's place twice

**Found by:** a model acting as a tester of [a fix](frozen-engines-calls-leave-their-limit.md).

**How it showed:** One of three engines was killed while all places of 20 keys were in use. Half of the keys got a call too many.

**Cause:** A survivor got the lost engine's place while the gate was shut. The orphans then lowered the pool's limit, but a first place is kept for one turn whatever the shares are.

**Fix:** When its limit changes, a pool keeps only the places that the others leave.

**Test:** `Pool.AnUnusedPlaceGoesIfTheLimitFalls`.
