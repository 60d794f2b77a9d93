"""Runs a part of a file's tests, so that several processes can share a long file."""

import argparse
import sys
import unittest


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("module", help="in the current folder")
    parser.add_argument("part", type=int, help="from 1")
    parser.add_argument("parts", type=int)
    options = parser.parse_args()
    classes = unittest.defaultTestLoader.loadTestsFromName(options.module)
    tests = [test for each in classes for test in (each if isinstance(each, unittest.TestSuite) else [each])]
    result = unittest.TextTestRunner(warnings="default").run(
        unittest.TestSuite(tests[options.part - 1 :: options.parts])
    )
    return 0 if result.testsRun and result.wasSuccessful() else 1


if __name__ == "__main__":
    sys.exit(main())
