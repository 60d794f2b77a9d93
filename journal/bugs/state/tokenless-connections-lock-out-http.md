# Silent connections without a token locked HTTP callers out

**Found by:** a model testing tenants and limits.

**How it showed:** 4,000 silent connections to the binary port of an engine with 4,096 files made every HTTP append fail with 429. Idle connections to
a storage node's two ports likewise used up its files.

**Cause:** The acceptor let up to 16,384 connections that had shown no token take every file below the reserve. It closes them for its own clients,
but nobody else can.

**Fix:** They may take a quarter of the files for clients, and the oldest goes for a newcomer. A node that serves no API gives HTTP an eighth of its
files in place of five eighths.

**Cost:** With a limit below 66,000 files, fewer connections can be in their handshake at once.

**Test:** `test_silent_connections_to_the_binary_port_leave_files_for_calls` in tests/http/test_crowds.py.
