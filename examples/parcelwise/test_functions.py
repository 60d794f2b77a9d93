"""The workflows against a sandbox, which skips time. Run these with pytest or unittest."""

import importlib
import os
import unittest
from unittest import mock

from metalog import workflow
from metalog.testing import Sandbox
from outside import Ledger


class Shipments(unittest.TestCase):
    def setUp(self) -> None:
        self.box, self.ledger = self.enterContext(Sandbox()), Ledger()
        # That module makes its client as it is loaded.
        with mock.patch.dict(os.environ, METALOG_ENDPOINT=self.box.endpoint):
            functions = importlib.reload(importlib.import_module("functions"))
        self.addCleanup(functions.client.close)
        self.enterContext(
            mock.patch("functions.call", lambda action, key, *rest: self.ledger.enter(key, action, *rest))
        )
        self.box.serve(functions.workflows)
        workflow.start(self.box.client, "container/1", 1)
        workflow.start(self.box.client, "shipment/1", {"container": "container/1", "price": 9})
        workflow.signal(self.box.client, "shipment/1", "labelled", "label-1")

    def actions(self) -> list[str]:
        return [deed.action for deed in self.ledger.deeds()]

    def test_a_parcel_that_customs_clears_on_the_third_day_is_delivered(self) -> None:
        self.box.advance(days=2, hours=23)
        workflow.signal(self.box.client, "shipment/1", "customs", "cleared")
        self.box.advance(days=7)
        self.assertEqual(self.actions(), ["charge", "seal", "deliver"])

    def test_one_that_customs_keeps_is_refunded(self) -> None:
        self.box.advance(days=3, minutes=1)
        self.assertEqual(self.actions(), ["charge", "seal", "refund"])
        self.assertRaises(workflow.WaitTimeout, workflow.result, self.box.client, "shipment/1")
