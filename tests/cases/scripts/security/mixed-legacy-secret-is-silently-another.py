"""A secret's text, half Latin and half Cyrillic, is saved in a legacy encoding. The file must give the keys
of the plain UTF-8, or be refused. The control saves it as UTF-16.
"""

from pathlib import Path

from kit.case import BIN, CONTROL, finish, run, scratch

TEXT = "secret\u0441\u0435\u043a\u0440\u0435\u0442" * 4


def certificate(encoding):
    file = Path(scratch()) / "cluster.secret"
    file.write_bytes(TEXT.encode(encoding))
    file.chmod(0o600)
    return run(BIN, "ca", "--secret-file", file)


encoding = "utf-16" if CONTROL else "cp1251"
plain, other = certificate("utf-8"), certificate(encoding)
right = other[0] != 0 or other == plain
finish([(encoding, right, "refused, or the same keys" if right else "it is accepted, with other keys")])
