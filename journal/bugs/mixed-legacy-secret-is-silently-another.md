# A secret of mixed letters in a legacy encoding is silently another (open)

This is what [the fix of oddly saved secrets](odd-secret-is-silently-another.md) left, and that account has who found it, the cause and the attempts.

**Fix.** None seems possible while random bytes stay valid secrets, as they were in every release: such a file is also a random secret. So there is no cost.

**Test.** The case of this name, which is expected to fail.
