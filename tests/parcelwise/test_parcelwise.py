"""The example passes its audit, and the audit would notice a breach."""

import subprocess
import sys
import unittest

import audit
from local_cluster import ROOT
from outside import Ledger

INPUTS = {"container/1": 1, "shipment/1": {"container": "container/1", "price": 9}}
IN_ORDER = ["charge", "label", "seal", "clear", "deliver"]


def problems_after(actions, result=None, box=1):
    ledger, receipts = Ledger(), {}
    for index, action in enumerate(actions):
        subject, detail = (
            ("container/1", [receipts.get("label", "")])
            if action == "seal"
            else ("shipment/1", box if action == "label" else 9)
        )
        receipts[action] = ledger.enter(f"key{index}", action, subject, detail)
    results = {"container/1": receipts["seal"], "shipment/1": result or receipts["deliver"]}
    return list(audit.problems(ledger, INPUTS, results))


class Parcelwise(unittest.TestCase):
    def run_example(self, *flags):
        done = subprocess.run(
            [sys.executable, ROOT / "examples/parcelwise/run.py", *flags], stdout=subprocess.PIPE, text=True
        )
        self.assertEqual(done.returncode, 0, done.stdout)
        self.assertIn("kill -9 engine0", done.stdout)
        self.assertIn("billed exactly once", done.stdout)
        return done.stdout

    def test_each_shipment_is_billed_once(self):
        self.run_example()

    def test_shipments_wait_ten_times_as_long_as_the_retention(self):
        self.assertIn("whose records are held", self.run_example("--retention", "2"))

    def test_its_own_tests_pass(self):
        subprocess.run([sys.executable, "-m", "unittest"], cwd=ROOT / "examples/parcelwise", check=True)

    def test_the_audit_notices_breaches(self):
        self.assertEqual(problems_after(IN_ORDER), [])
        self.assertEqual(len(problems_after(IN_ORDER, box=2)), 1)
        self.assertEqual(len(problems_after([*IN_ORDER, "charge"])), 1)
        self.assertEqual(len(problems_after(["charge", "seal", "label", "clear", "deliver"])), 1)
        self.assertEqual(len(problems_after(IN_ORDER, result="another")), 1)
