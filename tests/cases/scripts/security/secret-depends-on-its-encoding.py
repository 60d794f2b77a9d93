"""A secret of two lines with one letter outside ASCII is saved in five ways. Right: for each, `metalog ca`
fails and names the cause. A cluster may have its keys from the bytes of such a file, so `metalog secret
--convert` must keep those. The control's is all ASCII, and each way must give the same authority.
"""

import hashlib
from pathlib import Path

from kit.case import BIN, CONTROL, finish, must_run, run, scratch

text = "9fK2-wq7L-" + ("ue" if CONTROL else "\u00fc") + "-Zr41-mm0X-77ab-Qe5t\nc0de-1Lp8-hh3R-v6Ys\n"
path = Path(scratch(), "secret")


def authority(content):
    path.write_bytes(content)
    return run(BIN, "ca", "--secret-file", path)


def attempt(way, content):
    status, said = authority(content)
    if CONTROL:
        return way, (0, said) == authority(text.encode()), said
    must_run(BIN, "secret", path, "--convert")
    is_kept = f"current {hashlib.sha256(content.strip()).hexdigest()}" in path.read_text()
    is_taken = authority(path.read_bytes())[0] == 0
    is_right = status != 0 and "printable ASCII" in said and is_kept and is_taken
    return way, is_right, f"{said}; --convert keeps its keys: {is_kept}"


finish(
    [
        attempt("UTF-8", text.encode()),
        attempt("a byte order mark", text.encode("utf-8-sig")),
        attempt("UTF-16", text.encode("utf-16")),
        attempt("Windows line ends", text.replace("\n", "\r\n").encode()),
        attempt("a legacy encoding", text.encode("cp1252")),
    ]
)
