# A deep note crashed a forced cancel

**Found by:** a model testing workflows.

**How it showed:** A parent's history had a child's note whose JSON was nested 400,000 deep. `cancel --force` of the child ended the engine, or the
command line, with SIGSEGV.

**Cause:** The dispatcher and the command line built a whole tree of any JSON that a client had written, to look at a field or two. Copying or
printing such a tree recurses. The same parser refuses half a surrogate pair, which both SDKs write, and takes about 80 ms for 1 MiB of small values.

**Fix:** `json::View` finds a field in the text itself, in one pass with a counter for the depth, and builds nothing. Half a pair reads as U+FFFD.
Everything that reads a workflow's records in C++ uses it: notes, standings, forced cancels and `workflows show`. Boost.JSON 1.81 refuses half pairs
as nlohmann does, so no library at hand would do.

**Cost:** A value that is malformed deep inside no longer makes its record unreadable to the dispatcher, which never looks there. No format changed.

**Test:** `test_a_forced_cancel_takes_a_note_of_any_depth` in tests/dispatcher/test_odd_bytes.py. tests/dispatcher/json_view_test.cc compares the
reader with a parser on random documents, and `notes_fuzzer` has such inputs.
