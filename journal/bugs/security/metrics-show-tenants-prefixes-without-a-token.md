# `/metrics` showed functions' prefixes without a token

**Found by.** A model acting as a tester.

**How it showed.** `metalog_function_*` had `function="globex/layoffs/"` and the version in the clear.

**Cause.** Only queues' names were hashed.

**Fix.** In a cluster with tokens, prefixes and versions are hashed as those are.

The same tester saw that an unsigned call could get a stack trace from a handler: fetching the keys could fail, and was answered as a failed run. Malformed `loans` also raised before the check. Both SDKs now check the signature before anything else looks at the call, and a failed fetch gives only its error's code.

**Cost.** Dashboards that name a function need its hash.

**Test.** The case itself, and `test_an_unsigned_call_learns_nothing_of_the_code` in `tests/sdk/test_function_keys.py`.
