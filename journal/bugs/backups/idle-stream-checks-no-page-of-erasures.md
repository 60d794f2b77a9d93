# A damaged page of erasures went unnoticed if only an idle stream still needed it

**Found by:** `Continuous.CopiesAnewWhenAnUnsweptPageOfErasuresIsLost`, with the sanitized build's draws.

**How it showed:** Every restore was refused, and the backup didn't begin anew.

**Cause:** A stream checked the pages up to its own head's count. An idle stream writes no head, and the busy ones had swept past the page.

**Fix:** It checks up to what the bucket lists.

**Test:** That story, whose streams are now all idle during the erasures.
