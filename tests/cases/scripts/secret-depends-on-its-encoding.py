"""A secret of two lines with one letter outside ASCII is saved in four ways. Right: `metalog ca` prints one
authority for all. The control's is all ASCII.
"""

import os
import subprocess
import tempfile

from kit.case import BIN, CONTROL, verdict


def main():
    text = "9fK2-wq7L-" + ("ue" if CONTROL else "\u00fc") + "-Zr41-mm0X-77ab-Qe5t\nc0de-1Lp8-hh3R-v6Ys\n"
    forms = {
        "UTF-8": text.encode(),
        "UTF-8 with a mark": text.encode("utf-8-sig"),
        "UTF-16": text.encode("utf-16"),
        "CRLF": text.replace("\n", "\r\n").encode(),
    }
    printed = {}
    with tempfile.TemporaryDirectory() as folder:
        for name, content in forms.items():
            with open(path := os.path.join(folder, "secret"), "wb") as file:
                file.write(content)
            done = subprocess.run([BIN, "ca", "--secret-file", path], capture_output=True)
            printed[name] = done.stdout if done.returncode == 0 else None
    differing = [name for name in forms if printed[name] != printed["UTF-8"]]
    return (
        not differing,
        f"saved as {differing} it is another secret" if differing else "all forms are one secret",
    )


verdict(*main())
