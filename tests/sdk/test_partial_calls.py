"""A call of several requests never says `not_applied` once one of them has taken effect."""

import os
import subprocess
import unittest
from pathlib import Path

import metalog
from local_cluster import LocalCluster
from metalog import workflow
from metalog.workflow._entries import STOP_STEPS
from watching import PATIENCE_S

MORE_THAN_A_PAGE = 201


class Refusing(metalog.Client):
    """The cluster refuses the requests that have these bytes, as when a token has expired meanwhile."""

    refused = b"\xff nothing"

    def call(self, request):
        if self.refused in bytes(request.body):
            raise metalog.MetalogError("unauthenticated", "the token has expired")
        return super().call(request)


class PartialCalls(unittest.TestCase):
    @classmethod
    def setUpClass(cls):
        cluster = LocalCluster("--engines", "1")
        cls.addClassCleanup(cluster.close)
        cls.address = cluster.nodes("engine")[0]["address"]
        cls.client = cls.enterClassContext(Refusing(cls.address, timeout=PATIENCE_S))
        for prefix in "py/", "js/":
            for number in range(MORE_THAN_A_PAGE):
                workflow.start(cls.client, f"{prefix}{number}")

    def outcome_of(self, refused, call, *arguments, **options):
        self.client.refused = refused
        with self.assertRaisesRegex(metalog.MetalogError, "expired") as raised:
            call(self.client, *arguments, **options)
        return raised.exception.outcome

    def test_python(self):
        self.assertEqual(
            self.outcome_of(STOP_STEPS.encode(), workflow.cancel, "py/0", stop_steps=True), "unknown"
        )
        self.assertEqual(
            self.outcome_of(STOP_STEPS.encode(), workflow.cancel, "py/0", stop_steps=True), "not_applied"
        )
        self.assertEqual(self.outcome_of(b"cursor=", workflow.retry_all, "py/", dry_run=True), "not_applied")
        self.assertEqual(self.outcome_of(b"cursor=", workflow.retry_all, "py/"), "unknown")

    def test_typescript(self):
        program = Path(__file__).with_name("node_partial_calls.js")
        subprocess.run(["node", program], env=os.environ | {"METALOG_ENDPOINT": self.address}, check=True)
