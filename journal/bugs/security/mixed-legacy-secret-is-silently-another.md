# A secret of mixed letters in a legacy encoding is silently another

This is what [the fix of oddly saved secrets](odd-secret-is-silently-another.md) left, and that account has who found it, the cause and the attempts.

**Fix.** A secret must now be printable ASCII. No test of a file can tell mixed text in a legacy encoding from random bytes, so the code that guessed was deleted, and both are refused. Demanding UTF-8 instead would still admit UTF-16 without a byte order mark. `metalog secret FILE --convert` keeps the keys of such a file.

**Test.** The case of this name.
