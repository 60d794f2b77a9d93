"""`metalog console` in front of a cluster with TLS and tokens."""

import contextlib
import unittest

import metalog
from api import Api
from browser import Browser
from console_command import console_command
from metalog import workflow
from secure_cluster import SecureCluster
from watching import PATIENCE_S


class Tokens(unittest.TestCase):
    def test_the_link_has_the_commands_rights_and_a_tenant_sees_only_its_own(self):
        cluster = self.enterContext(contextlib.closing(SecureCluster()))
        engine = cluster.nodes("engine")[0]["address"]
        admin, tenant = cluster.token("--all"), cluster.token("--read", "ours/", "--signal", "ours/")
        with metalog.Client(engine, token=admin, timeout=PATIENCE_S) as client:
            for owner in "ours", "theirs":
                workflow.start(client, f"{owner}/order", None)
                metalog.Queue(client, f"{owner}/jobs").put(1)
        flags = "--endpoint", f"tls://{engine}", "--ca", cluster.authority("ca.pem"), "--token", admin
        link = self.enterContext(console_command(*flags))
        url, key = link.split("#key=")
        self.assertNotIn(key, admin)

        def status_for(token):
            headers = {"Authorization": f"Bearer {token}"} if token else {}
            return Api(url).call("GET", "/v1/status", None, headers, {})[0]

        self.assertEqual([status_for(it) for it in (None, key[:-1], tenant, key)], [401, 401, 403, 200])

        page = self.enterContext(contextlib.closing(Browser()))
        page.open(link)
        page.see_rows("ours/order", "theirs/order")
        self.assertNotIn(key, page.driver.current_url)
        page.click("Sign out")
        page.fill(token=tenant)
        page.click("Sign in")
        page.see_rows("ours/order")
        self.assertNotIn("Cluster", page.texts(".side a"))
        page.click("ours/order")
        page.until("it may only signal", lambda: page.texts("header button") == ["Send signal"])
        page.click("Queues")
        page.see_rows("ours/jobs")
        page.click("State")
        page.see_rows("ours/")
        page.click("Log")
        page.see_rows("ours/jobs/$items", "ours/order", "ours/order")
        for view in "workflow?id=theirs/order", "log?tag=theirs/order", "state?prefix=theirs/":
            page.open(f"{url}#/{view}")
            page.see("may not", within=".notice")
            self.assertEqual(page.texts("table"), [])
