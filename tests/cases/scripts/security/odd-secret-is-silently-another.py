"""One secret's text is saved in two encodings. Each file must give the keys of the plain UTF-8, or be
refused. The control uses encodings that are recognised.
"""

from pathlib import Path

from kit.case import BIN, CONTROL, finish, run, scratch

RUSSIAN = "\u0441\u0435\u043a\u0440\u0435\u0442 " * 8
ASCII = "0123456789abcdef" * 4


def attempt(text, encoding):
    answers = []
    for name in ("utf-8", encoding):
        file = Path(scratch()) / "cluster.secret"
        file.write_bytes(text.encode(name))
        file.chmod(0o600)
        answers.append(run(BIN, "ca", "--secret-file", file))
    right = answers[1][0] != 0 or answers[0] == answers[1]
    return (
        encoding,
        right,
        "refused, or the same keys" if right else "it is accepted, with other keys",
    )


finish(
    [
        attempt(RUSSIAN, "utf-16" if CONTROL else "cp1251"),
        attempt(ASCII, "utf-16" if CONTROL else "utf-16-le"),
    ]
)
