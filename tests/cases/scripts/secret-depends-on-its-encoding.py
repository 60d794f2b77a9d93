"""A secret of two lines with one letter outside ASCII is saved in five ways. Right: for each, `metalog ca`
prints the authority of plain UTF-8, or fails and names the cause. A cluster may have its keys from the bytes
of such a file, so `metalog secret --add` must keep those. The control's is all ASCII, and none may fail.
"""

import hashlib
from pathlib import Path

from kit.case import BIN, CONTROL, finish, must_run, run, scratch

text = "9fK2-wq7L-" + ("ue" if CONTROL else "\u00fc") + "-Zr41-mm0X-77ab-Qe5t\nc0de-1Lp8-hh3R-v6Ys\n"
path = Path(scratch(), "secret")
path.write_bytes(text.encode())
authority = must_run(BIN, "ca", "--secret-file", path)


def attempt(cause, content):
    path.write_bytes(content)
    status, said = run(BIN, "ca", "--secret-file", path)
    if status == 0 or CONTROL:
        return cause, said == authority, "the same secret" if said == authority else "another secret"
    must_run(BIN, "secret", path, "--add")
    is_kept = f"current {hashlib.sha256(content.strip()).hexdigest()}" in path.read_text()
    return cause, cause in said and is_kept, f"{said}; --add keeps its keys: {is_kept}"


finish(
    [
        attempt("a byte order mark", text.encode("utf-8-sig")),
        attempt("UTF-16", text.encode("utf-16")),
        attempt("Windows line ends", text.replace("\n", "\r\n").encode()),
        attempt("isn't UTF-8", text.encode("cp1252")),
    ]
)
