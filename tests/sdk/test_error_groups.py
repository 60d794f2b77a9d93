"""Which groups of exceptions are a workflow's result, and how other errors are shown."""

import unittest
from asyncio import CancelledError

from metalog.workflow import TerminalError
from metalog.workflow._causes import summary_of
from metalog.workflow._errors import recorded_form


def group(*errors):
    return BaseExceptionGroup("", errors)


class ErrorGroups(unittest.TestCase):
    def test_a_stopped_task_is_no_error_of_its_group(self):
        first, second = TerminalError("first"), TerminalError("second")
        for errors in (
            group(first, group(CancelledError())),
            group(group(group(CancelledError())), first, second),
            group(group(CancelledError(), group(first)), second),
        ):
            self.assertEqual(recorded_form(errors), {"error": "first"})

    def test_other_groups_are_not_terminal(self):
        for errors in (
            group(group(CancelledError())),
            group(TerminalError(), group(CancelledError(), KeyError())),
            group(TerminalError(), KeyboardInterrupt()),
        ):
            self.assertIsNone(recorded_form(errors))


class Causes(unittest.TestCase):
    def test_a_group_names_the_error_that_keeps_it_from_being_a_result(self):
        self.assertIn("KeyError: 'to'", summary_of(group(TerminalError("cancelled"), KeyError("to"))))

    def test_an_error_names_what_it_wraps_and_not_what_its_callers_are_handling(self):
        def library():
            try:
                raise OSError("refused")
            except OSError:
                raise RuntimeError("request failed")  # noqa: B904

        def step():
            try:
                library()
            except RuntimeError as error:
                return summary_of(error)

        try:
            raise TerminalError("declined")
        except TerminalError:
            self.assertEqual(step(), "RuntimeError: request failed (caused by OSError: refused)")
