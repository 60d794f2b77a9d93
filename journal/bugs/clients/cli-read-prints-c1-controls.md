# `metalog read` printed DEL and C1 controls raw

**Found by:** a model testing the clients.

**How it showed:** U+009B, which some terminals obey, and U+0085, a line break, came out unescaped.

**Cause:** It relied on JSON's escaping, which ends at U+001F.

**Fix:** `append_escaped`, which all commands use for users' text, also escapes U+007F to U+009F.

**Cost:** None.

**Test:** `test_every_control_character_is_escaped` in tests/commands/test_records.py.
