# A secret in some encodings is still silently another secret (small) (open)

**Found by.** A model that tried to break the fixes of backups, disks and guards, at 439eaaa. The causes are its reading.

**Promise.** docs/security.md: "If it is all ASCII, its encoding and line ends make no difference. Other text must be plain UTF-8 with Unix line ends, or it is refused."

**Harm.** The file is accepted, and gives other keys, so that host's nodes and tokens don't match the cluster's, and nothing names the cause. No data or rights are at stake.

**How often.** Always, for text that is mostly not Latin in a legacy encoding (cp1251), and for ASCII as UTF-16 without a byte order mark.

**Cause.** `oddity_of` (src/server/node/secret_file.cc:23 and 27) takes any control byte, or less than three quarters of ASCII, for random bytes. Such text can hardly be told from
those, so the manual's sentence may be what has to change.

**Previous release.** It has it too, with the same keys.

**Fix.** None has been tried yet, so there is no cost.

**Test.** The case of this name, which is expected to fail.
