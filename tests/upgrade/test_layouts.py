"""No format changes by accident, and none of a released version changes at all."""

import unittest

from layouts import Source, keeps, pinned

HOW = "\n\nA format may have changed. Read docs/formats/changing.md, and then run tests/upgrade/layouts.py"


class Layouts(unittest.TestCase):
    maxDiff = None
    texts = Source.read()
    source = Source(texts)

    def edited(self, path: str, old: str, new: str) -> Source:
        self.assertIn(old, self.texts[path])
        return Source({**self.texts, path: self.texts[path].replace(old, new)})

    def broken_by(self, source: Source) -> list[str]:
        layouts = source.layouts()
        return [old for old in self.source.layouts() if not keeps(old, layouts)]

    def test_the_newest_version_is_as_pinned(self) -> None:
        self.assertEqual(set(pinned(self.source.newest_version()[0])), set(self.source.layouts()), HOW)
        self.assertEqual(set(pinned("encoders")), set(self.source.encoders()), HOW)

    def test_every_earlier_version_is_kept(self) -> None:
        layouts = self.source.layouts()
        for version in range(1, self.source.newest_version()[0] + 1):
            self.assertTrue(pinned(version), HOW)
            self.assertEqual([old for old in pinned(version) if not keeps(old, layouts)], [], HOW)

    def test_changed_fields_are_noticed(self) -> None:
        for path, old, new, struct in [
            ("common/wire/report.h", "Ordinal records;", "Ordinal first;", "struct Extent"),
            ("common/wire/member.h", "uint8_t loops", "uint16_t loops", "struct Member"),
            (
                "server/ordering/entry.h",
                "entry::Cut, entry::Founding",
                "entry::Founding, entry::Cut",
                "using Entry",
            ),
        ]:
            (broken,) = self.broken_by(self.edited(path, old, new))
            self.assertTrue(broken.startswith(struct + " "), broken)

    def test_a_new_last_kind_needs_a_version_but_breaks_no_old_one(self) -> None:
        source = self.edited("server/ordering/entry.cc", "kLinked = 129", "kLinked = 129, kNew")
        self.assertNotEqual(source.layouts(), self.source.layouts())
        self.assertEqual(self.broken_by(source), [])

    def test_a_changed_encoder_is_noticed(self) -> None:
        source = self.edited("server/ordering/entry.cc", "(at, advance.length)", "(at, advance.length - 1)")
        self.assertNotEqual(source.encoders(), self.source.encoders())
