"""Python's undos that read a variable of their loop."""

import asyncio
import unittest
from dataclasses import dataclass
from functools import partial

import metalog
from conformance_cluster import ConformanceCluster
from metalog import workflow
from watching import PATIENCE_S

NAMES = "ada", "bob", "cy"


def sell_out():
    raise workflow.TerminalError("sold out")


@dataclass(slots=True)
class Charge:
    name: str = ""


class Customer:
    def __init__(self, name, refunds):
        self._name, self._refunds = name, refunds

    def become(self, name):
        self._name = name

    def refund(self, *_):
        self._refunds.append(self._name)


def fill(request, name):
    request["to"] = {"name": name}


def refund_request(refunds, request, *_):
    refunds.append(request["to"]["name"])


CURRENT = {}


# ruff: noqa: B023
class LoopUndos(unittest.TestCase):
    @classmethod
    def setUpClass(cls):
        cluster = ConformanceCluster()
        cls.addClassCleanup(cluster.close)
        cls.endpoint = cluster.names["engine0"]
        cls.client = cls.enterClassContext(metalog.Client(cls.endpoint, timeout=PATIENCE_S))

    def setUp(self):
        self.refunds = []

    def complete(self, body):
        async def with_asyncio():
            async with metalog.AsyncClient(self.endpoint, timeout=PATIENCE_S) as client:
                await workflow.run_async(client, self.id(), lambda context, _: body(context))

        if asyncio.iscoroutinefunction(body):
            return asyncio.run(with_asyncio())
        workflow.run(self.client, self.id(), lambda context, _: body(context))

    def assert_stops(self, body, variable="name"):
        with self.assertRaisesRegex(RuntimeError, f"reads '{variable}'"):
            self.complete(body)
        self.assertEqual(self.refunds, [])

    def assert_refunds(self, body, *refunds):
        with self.assertRaisesRegex(workflow.TerminalError, "sold out"):
            self.complete(body)
        self.assertEqual(self.refunds, list(refunds))

    def test_none_runs_until_the_code_is_mended_even_after_a_cancel(self):
        def unbound(context):
            for name in NAMES:
                context.step(name, str, undo=lambda *_: self.refunds.append(name))
            sell_out()

        def bound(context):
            for name in NAMES:
                context.step(name, str, undo=lambda *_, name=name: self.refunds.append(name))
            sell_out()

        self.assert_stops(unbound)
        workflow.cancel(self.client, self.id(), stop_steps=True)
        self.assert_stops(unbound)
        self.assert_refunds(bound, "cy", "bob", "ada")

    def test_a_loop_that_has_gone_on_after_its_only_undo(self):
        def body(context):
            for name in NAMES:
                if name == "bob":
                    sell_out()
                context.step(name, str, undo=lambda *_: self.refunds.append(name))

        self.assert_stops(body)

    def test_a_variable_that_is_assigned_after_each_step(self):
        def body(context):
            for name in NAMES[:2]:
                receipt = context.step(name, str, undo=lambda *_: self.refunds.append(receipt))
            sell_out()

        self.assert_stops(body, "receipt")

    def test_one_function_for_all_items(self):
        def body(context):
            def refund(*_):
                self.refunds.append(name)

            for name in NAMES:
                context.step(name, str, undo=refund)
            sell_out()

        self.assert_stops(body)

    def test_an_undo_in_a_wrapper(self):
        def logged(undo):
            return lambda *arguments: undo(*arguments)

        def body(context):
            for name in NAMES:
                context.step(name, str, undo=logged(lambda *_: self.refunds.append(name)))
            sell_out()

        self.assert_stops(body)

    def test_a_partial_of_a_method(self):
        def body(context):
            class Bank:
                def refund(_, *__):
                    self.refunds.append(name)

            for name in NAMES:
                context.step(name, str, undo=partial(Bank().refund, "in full"))
            sell_out()

        self.assert_stops(body)

    def test_a_helper_that_bound_undos_share(self):
        def body(context):
            def refund():
                self.refunds.append(name)

            for name in NAMES:
                context.step(name, str, undo=lambda *_, name=name: refund())
            sell_out()

        self.assert_stops(body)

    def test_a_variable_that_is_used_again_for_the_next_step(self):
        def body(context):
            receipt = context.step("ada", str, undo=lambda *_: self.refunds.append(receipt))
            receipt = context.step("bob", str, undo=lambda *_: self.refunds.append(receipt))
            sell_out()

        self.assert_stops(body, "receipt")

    def test_a_newer_copy_of_an_object_stops_nothing(self):
        def body(context):
            order = {"id": 7}
            context.step("reserve", str, undo=lambda *_: self.refunds.append(order["id"]))
            order = context.step("add address", lambda _: order | {"to": "Oslo"})
            context.step("charge", str, undo=lambda *_: self.refunds.append(order["id"]))
            sell_out()

        self.assert_refunds(body, 7, 7)

    def test_steps_that_begin_after_their_comprehension_has_ended(self):
        async def body(context):
            steps = [context.step(name, str, undo=lambda *_: self.refunds.append(name)) for name in NAMES]
            await asyncio.gather(*steps)
            sell_out()

        self.assert_stops(body)

    def test_operations_on_a_state(self):
        stock = metalog.State(self.client, "stock/", lambda count, op: (count + op, None), initial=0)

        async def body(context):
            await asyncio.gather(
                *[
                    context.apply(name, stock, name, 1, undo=lambda *_: self.refunds.append(name))
                    for name in NAMES
                ]
            )
            sell_out()

        self.assert_stops(body)

    def test_variables_that_are_meant_to_change_stop_nothing(self):
        def body(context):
            count, stage = 0, "packed"

            def refund(*_):
                nonlocal count
                self.refunds.append(count := count + 1)
                assert current_stage() == "shipped"

            def current_stage():
                return stage

            receipt = context.step(
                "fee", lambda _: "paid", undo=lambda *_: self.refunds.append(f"{receipt} {stage}")
            )
            for name in NAMES[:2]:
                count += 10
                context.step(name, str, undo=refund)
            context.step("tip", str, undo=lambda *_: self.refunds.append(receipt))
            stage = "shipped"
            sell_out()

        self.assert_refunds(body, "paid", 21, 22, "paid shipped")

    def shapes(self):
        """Each has a way to put the next name in its place, and an undo that reads it there."""
        note = self.refunds.append
        request, batch, charge, customer = {}, [], Charge(), Customer("", self.refunds)
        return {
            "item": (partial(fill, request), lambda *_: note(request["to"]["name"])),
            "whole dict": (partial(fill, request), lambda *_: refund_request(self.refunds, request)),
            "dict's method": (partial(fill, request), lambda *_: note(request.get("to"))),
            "bound dict": (partial(fill, request), lambda *_, request=request: note(request["to"])),
            "partial": (partial(fill, request), partial(refund_request, self.refunds, request)),
            "list": (lambda it: batch.__init__([it]), lambda *_: [note(it) for it in batch]),
            "list's end": (batch.append, lambda *_: note(batch[-1])),
            "attribute": (partial(setattr, charge, "name"), lambda *_: note(charge.name)),
            "whole object": (partial(setattr, charge, "name"), lambda *_: note(charge)),
            "private attribute": (customer.become, lambda *_: note(customer)),
            "bound method": (customer.become, customer.refund),
            "called method": (customer.become, lambda *_: customer.refund()),
        }

    def test_whatever_is_filled_again_for_each_step(self):
        for shape in self.shapes():

            def body(context, _):
                put, undo = self.shapes()[shape]
                for index, name in enumerate(("ada", "bob", "ada")):
                    put(name)
                    context.step(f"charge {index}", str, undo=undo)
                sell_out()

            with self.subTest(shape), self.assertRaisesRegex(RuntimeError, "has changed since that step"):
                workflow.run(self.client, f"{self.id()}/{shape}", body)
        self.assertEqual(self.refunds, [])

    def test_a_lone_undo_that_is_defined_outside_its_loop(self):
        def body(context):
            def refund(*_):
                self.refunds.append(name)

            for name in NAMES:
                if name == "bob":
                    sell_out()
                context.step(name, str, undo=refund)

        self.assert_stops(body)

    def test_a_lone_undo_of_a_dict_that_is_filled_again(self):
        def charge(context, request):
            context.step("charge", str, undo=partial(refund_request, self.refunds, request))

        def body(context):
            shared = {}
            for name in NAMES:
                shared.update(to={"name": name})
                if name == "bob":
                    sell_out()
                charge(context, shared)

        self.assert_stops(body, "request")

    def test_items_that_are_empty_or_that_the_undo_changes(self):
        def with_items(items, use):
            def body(context, _):
                for index, item in enumerate(items):
                    context.step(f"charge {index}", str, undo=lambda *_: use(item))
                sell_out()

            return body

        def popping(context, _):
            for line in [{"name": it} for it in NAMES]:
                context.step(line["name"], str, undo=lambda *_: self.refunds.append(line.pop("name")))
            sell_out()

        pairs = (None, "coupon"), ([], ["gift"]), ({"sku": 1}, {"sku": 1, "count": 5})
        for index, body in enumerate([popping, *(with_items(it, self.refunds.append) for it in pairs)]):
            with self.subTest(index), self.assertRaisesRegex(RuntimeError, "has changed since that step"):
                workflow.run(self.client, f"{self.id()}/{index}", body)
        self.assertEqual(self.refunds, [])

    def test_a_bound_item_that_is_changed_after_its_step_stops_nothing(self):
        def body(context):
            order = {"id": 7, "lines": [{"receipt": ""} for _ in NAMES]}
            while order["lines"]:
                line = order["lines"].pop()
                line["receipt"] = context.step(
                    name := NAMES[len(order["lines"])],
                    lambda _: name,
                    undo=lambda *_, line=line: self.refunds.append((order.get("id"), line["receipt"])),
                )
            sell_out()

        self.assert_refunds(body, *((7, it) for it in NAMES))

    def test_a_global_that_the_loop_fills(self):
        def body(context):
            for name in NAMES:
                CURRENT["name"] = name
                context.step(name, str, undo=lambda *_: self.refunds.append(CURRENT["name"]))
            sell_out()

        self.assert_stops(body, "CURRENT")

    def test_a_method_of_the_loops_object(self):
        def body(context):
            for index, customer in enumerate([Customer(it, self.refunds) for it in NAMES]):
                context.step(f"charge {index}", str, undo=lambda *_: customer.refund())
            sell_out()

        self.assert_stops(body, "customer")

    def test_what_the_loop_only_adds_or_the_undo_does_not_read_stops_nothing(self):
        def body(context):
            order, receipts, stages, stack, stock = {"id": 7, "total": 0}, {}, {}, [], {"left": 9}
            slots = [None] * len(NAMES)

            def refund(*_, name, index):
                stock["left"] += 1
                self.refunds.append((order["id"], receipts[name], stages[name], stack.pop(), slots[index]))
                assert len(receipts) == len(NAMES)

            for index, name in enumerate(NAMES):
                order["total"] += 10
                stock["left"] -= 1
                stages[name] = "new"
                stack.append(name)
                undo = partial(refund, name=name, index=index)
                slots[index] = receipts[name] = context.step(name, lambda _: name.upper(), undo=undo)
                stages[name] = "paid"
            sell_out()

        self.assert_refunds(body, *((7, it.upper(), "paid", it, it.upper()) for it in reversed(NAMES)))

    def test_what_the_steps_change_stops_nothing_and_repeats_no_step(self):
        bank = {"charges": 0}

        def charge(_):
            bank["charges"] += 1

        def body(context):
            for name in NAMES:
                context.step(name, charge, undo=lambda *_: self.refunds.append(bank["charges"]))
            sell_out()

        self.assert_refunds(body, 3, 3, 3)

    def test_a_dict_that_is_filled_again_between_different_steps(self):
        def by_item(context, _):
            fill(request := {}, "ada")
            context.step("ada", str, undo=lambda *_: self.refunds.append(request["to"]["name"]))
            fill(request, "bob")
            context.step("bob", str, undo=lambda *_: self.refunds.append(request["to"]["name"]))
            sell_out()

        def whole(context, _):
            fill(request := {}, "ada")
            context.step("ada", str, undo=lambda *_: self.refunds.append(dict(request)))
            fill(request, "bob")
            context.step("bob", str, undo=lambda *_: self.refunds.append(dict(request)))
            sell_out()

        for body in by_item, whole:
            with self.subTest(body.__name__), self.assertRaisesRegex(RuntimeError, "reads 'request'"):
                workflow.run(self.client, f"{self.id()}/{body.__name__}", body)
        self.assertEqual(self.refunds, [])

    def test_an_order_that_moves_on_stops_no_undo_that_reads_only_its_id(self):
        def body(context):
            order = {"id": 7, "stage": "new"}
            context.step("reserve", str, undo=lambda *_: self.refunds.append(order["id"]))
            order["stage"] = "reserved"
            context.step("charge", str, undo=lambda *_: self.refunds.append(order["id"]))
            order["stage"] = "paid"
            sell_out()

        self.assert_refunds(body, 7, 7)
