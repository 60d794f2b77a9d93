# `jobs take` printed another body than was put

**Found by.** A model acting as a tester.

**How it showed.** `{"name": "Ren\u00e9"}` came out with two backslashes, so `jobs take | cut -f4 | jobs put` changed the job. `metalog state` did the same.

**Cause.** Text that was JSON already was escaped as if it were raw.

**Fix.** Both turn white space into blanks, and escape only DEL and the C1 controls.

**Cost.** A script that undid the extra escapes must stop.

**Test.** `test_the_command_line` in `tests/objects/test_many_jobs.py`.
