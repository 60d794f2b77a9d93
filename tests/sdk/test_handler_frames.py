"""The SDK's reading of a frame's code agrees with Python's own `sys.exception()`."""

import contextlib
import itertools
import sys
import textwrap
import unittest

from metalog.workflow._handlers import is_cleaning_up, is_handling

# Each has a hole for the next. A probe stands in each other place.
SHAPES = [
    "try:\n HOLE\nexcept KeyError:\n probe()",
    "try:\n probe(); 1 / 0\nexcept KeyError:\n pass\nexcept ZeroDivisionError as error:\n HOLE",
    "try:\n 1 / 0\nexcept* ZeroDivisionError:\n HOLE",
    "try:\n probe()\nexcept KeyError:\n pass\nelse:\n HOLE",
    "try:\n probe()\nfinally:\n HOLE",
    "with suppress(ZeroDivisionError):\n try:\n  1 / 0\n finally:\n  HOLE",
    "with suppress(KeyError):\n HOLE",
    "for _ in range(2):\n HOLE",
]


class Pause:
    def __await__(self):
        yield


def function_of(text, shapes):
    for shape in shapes:
        indent = shape[shape.rindex("\n", 0, shape.index("HOLE")) + 1 : shape.index("HOLE")]
        text = shape.replace(f"{indent}HOLE", textwrap.indent(text, indent)) + "\nprobe()"
    return "async def function():\n" + textwrap.indent(text, " ")


def is_cleanup(shapes):
    return any("finally" in it or "except ZeroD" in it or "except*" in it for it in shapes)


def cleanups_seen_by_managers(text):
    seen = []

    class Manager:
        def __enter__(self, *_):
            seen.append(is_cleaning_up([coroutine.cr_frame]))
            return True

        async def __aenter__(self, *_):
            await Pause()
            return True

        __exit__, __aexit__ = __enter__, __aenter__

    names = {"probe": lambda: None, "Manager": Manager, "suppress": contextlib.suppress}
    exec(text, names)
    coroutine = names["function"]()
    for _ in coroutine.__await__():
        seen.append(is_cleaning_up([coroutine.cr_frame]))
    return seen


class HandlerFrames(unittest.TestCase):
    def test_nested_blocks(self):
        for shapes in itertools.product(SHAPES, repeat=3):
            self.check(function_of("probe(); await Pause()", shapes), is_cleanup(shapes))

    def test_the_entry_and_exit_of_a_with_belong_to_the_block_around_it(self):
        heads = ["async with Manager():", "async with (\n Manager(),\n Manager(),\n):", "with Manager():"]
        for head, body, *shapes in itertools.product(heads, ["pass", "1 / 0"], SHAPES, SHAPES):
            with self.subTest(text := function_of(f"{head}\n {body}", shapes)):
                self.assertEqual(set(cleanups_seen_by_managers(text)), {is_cleanup(shapes)})

    def check(self, text, pauses_in_cleanup):
        expected = []

        def probe():
            expected.append(sys.exception() is not None)
            self.assertEqual(is_handling(sys._getframe(1)), expected[-1], text)

        names = {"probe": probe, "Pause": Pause, "suppress": contextlib.suppress}
        exec(text, names)
        coroutine = names["function"]()
        for _ in coroutine.__await__():
            self.assertEqual(is_handling(coroutine.cr_frame), expected[-1], text)
            self.assertEqual(is_cleaning_up([coroutine.cr_frame]), pauses_in_cleanup, text)
        self.assertTrue(expected)
