"""An operator's work in the console, on a cluster without tokens."""

import contextlib
import logging
import os
import re
import signal
import threading
import unittest
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from urllib.parse import urlencode

import metalog
from api import Api
from browser import Browser
from console_command import console_command
from local_cluster import LocalCluster
from metalog import workflow
from shipping import Shipping
from watching import PATIENCE_S, eventually, pause

# It tries each way in which a page can make a browser send a request, and ends when all have been answered.
DRIVE_FROM_ELSEWHERE = """
const [console, url] = [arguments[0], new URL("../v1/records?tag=driven", arguments[0])];
const sent = [{ mode: "no-cors" }, { mode: "cors" }].flatMap((mode) =>
  [{}, { "Metalog-Console": "1" }].map((headers) => fetch(url, { method: "POST", headers, ...mode })));
const frame = Object.assign(document.createElement("iframe"), { src: console });
const framed = new Promise((resolve) => (frame.onload = resolve));
document.body.append(frame);
return Promise.allSettled([...sent, framed]).then(() => frame);
"""
# Gives how many were closed. A page may get further rows after it has shown the first.
OPEN_ROWS = """
const closed = document.querySelectorAll("tr.opens:has([aria-expanded=false])");
for (const row of closed) row.click();
return closed.length;
"""


class Pages(unittest.TestCase):
    @classmethod
    def setUpClass(cls):
        logging.disable()  # Some steps fail on purpose.
        cls.shipping = Shipping()
        cls.cluster = cls.enterClassContext(contextlib.closing(LocalCluster(*cls.shipping.up_flags)))
        cls.url = re.search(r"Its console is at (\S+)", cls.cluster.run("up"))[1]
        engine = cls.cluster.nodes("engine")[0]["address"]
        cls.client = cls.enterClassContext(
            metalog.Client(engine, timeout=PATIENCE_S, silence_limit=PATIENCE_S)
        )
        cls.shipping.serve(cls.client)
        cls.browser = cls.enterClassContext(contextlib.closing(Browser()))

    def open(self, page, **query):
        self.browser.open(f"{self.url}#/{page}?{urlencode(query)}")
        return self.browser

    def result_of(self, id):
        return workflow.result(self.client, id, timeout=PATIENCE_S)

    def test_a_customers_stuck_shipment_is_found_explained_and_repaired(self):
        self.shipping.down.add("south")
        self.shipping.start("shipment/other", "globex")
        self.shipping.start("shipment/stuck", "acme", "south")
        page = self.open("workflows")
        page.see("shipment/other", "shipment/stuck")
        page.fill(labels="customer=acme")
        page.click("Search")
        page.see_rows("shipment/stuck")
        page.click("shipment/stuck")
        page.see("Waits for the signal “customs”", within=".notice")
        page.click("Send signal")
        page.fill(value="no JSON")
        page.click("Send signal", within="dialog")
        page.see(within="dialog .notice")
        page.fill(value=str(2**64 + 1))
        page.confirm("Send signal")
        page.see("failed at the step “book label”", "502 Bad Gateway", within=".notice")
        page.see("Signal customs", str(2**64 + 1), within="tr")
        page.act("Retry")
        page.see("Retry requested", within="tr")
        self.shipping.down.clear()
        workflow.retry(self.client, "shipment/stuck")
        page.see("Completed", within="h1")
        self.assertEqual(self.result_of("shipment/stuck")["customs"], 2**64 + 1)
        page.click("← Workflows")
        page.see("No workflow matches")
        page.click("Completed")
        page.see_rows("shipment/stuck")

    def test_cancels_reach_only_the_chosen_workflows(self):
        for name, customer in ("a", "Doe, Inc"), ("b", "Doe, Inc"), ("c", "Doe"):
            self.shipping.start(f"shipment/doomed/{name}", customer)
        eventually(
            "all wait", lambda: len([*workflow.list(self.client, "shipment/doomed/", state="waiting")]) == 3
        )
        page = self.open("workflows", prefix="shipment/doomed/")
        page.click("customer=Doe, Inc")
        page.see_rows("shipment/doomed/a", "shipment/doomed/b")
        page.click("Cancel all")
        page.see("2 workflows", within="dialog")
        page.confirm("Cancel all")
        for name in "ab":
            self.assertRaises(workflow.Cancelled, self.result_of, f"shipment/doomed/{name}")
        self.open("workflow", id="shipment/doomed/c").act("Cancel workflow", reason="by hand")
        self.assertRaisesRegex(workflow.Cancelled, "by hand", self.result_of, "shipment/doomed/c")
        page.see("Undo charge", within="tr")

    def test_an_operator_closes_the_signals_of_a_workflow_and_stops_its_steps(self):
        workflow.start(self.client, id := "unserved/stopped", None)
        page = self.open("workflow", id=id)
        page.act("Close signals")
        self.assertFalse(workflow.signal(self.client, id, "customs"))
        page.click("Cancel workflow")
        page.script("document.querySelector('dialog [name=stop_steps]').click()")
        page.confirm("Cancel workflow")
        for row in "Signals closed", "Steps stopped":
            page.see(row, within="tr")
        page.see("and to stop its steps", "It refuses further signals")

    def test_a_bulk_cancel_reaches_only_what_its_dialog_has_counted(self):
        def fail(id):
            self.client.append(id, '{"attempt": 1}', id="workflow/failure/1")

        counted, later = ids = "unfit/counted", "unfit/later"
        for id in ids:
            workflow.start(self.client, id, None)
        fail(counted)
        page = self.open("workflows", prefix="unfit/", state="retrying")
        page.click("Cancel all")
        page.see("1 workflow", within="dialog")
        fail(later)
        page.see_rows(*ids)
        page.confirm("Cancel all")
        self.assertEqual([id for id in ids if self.client.by_id(id, "workflow/cancel")], [counted])

    def test_a_dialog_keeps_its_fields_while_the_workflow_moves_on(self):
        workflow.start(self.client, id := "moving/1", None)
        self.client.append(id, '{"events": ["checked"]}', id="workflow/suspend/1")
        page = self.open("workflow", id=id)
        page.see("Waits for the signal “checked”")
        page.click("Send signal")
        page.fill(value="true")
        self.client.append(id, '{"events": ["refund"]}', id="workflow/suspend/2")
        page.see("Waits for the signal “refund”")
        page.confirm("Send signal")
        self.assertIn(b'"checked"', self.client.latest(id).data)

    def test_a_dialog_stays_with_its_schedule_while_rows_come_before_it(self):
        workflow.schedule(self.client, "zebra/", "@yearly")
        page = self.open("schedules")
        page.click("Delete")
        workflow.schedule(self.client, "ant/", "@yearly")
        self.addCleanup(workflow.unschedule, self.client, "ant/")
        page.see("ant/", within="tr")
        page.confirm("Delete")
        self.assertEqual([it.prefix for it in workflow.schedules(self.client)], ["ant/"])

    def test_a_queues_first_dead_letter_shows_on_an_open_page(self):
        queue = metalog.Queue(self.client, "fax", lease=3000, attempts=1)
        queue.put(1)
        page = self.open("queues", prefix="fax")
        page.see("fax 1 0 0", within="tr")
        queue.take(1, wait=PATIENCE_S)[0].retry()
        page.see("fax 0 0 0 \N{EN DASH} 1", within="tr")
        queue.dead_letters.take(1, wait=PATIENCE_S)[0].ack()

    def test_a_workflow_is_started_and_a_long_list_has_pages(self):
        ids = [f"unserved/{n:02}" for n in range(52)]
        for id in ids[:-1]:
            workflow.start(self.client, id, None)
        page = self.open("workflows")
        page.act("Start workflow", id=ids[-1], input='{"weight": 3}')
        page.see("No function serves this ID")
        self.assertEqual(workflow.show(self.client, ids[-1]).input, {"weight": 3})
        self.open("workflows", prefix="unserved/").see_rows(*ids[:50])
        page.click("Next page")
        page.see_rows(*ids[50:])

    def test_a_failed_workflow_is_restarted(self):
        self.shipping.declined.add("shipment/unpaid")
        self.shipping.start("shipment/unpaid", "initech")
        page = self.open("workflows", state="failed", prefix="shipment/")
        page.click("shipment/unpaid")
        page.see("the card was declined", within=".notice")
        page.act("Restart")
        page.see("shipment/unpaid~2", "Waiting", within="h1")
        page.click("shipment/unpaid")
        page.see("Restarted as shipment/unpaid~2")

    def test_a_schedule_is_made_paused_edited_and_deleted(self):
        def stored():
            return Api(self.url).get("/v1/schedules", timeout=PATIENCE_S)[1]["schedules"][0]

        page = self.open("schedules")
        page.click("New schedule")
        page.fill(
            prefix="yearly/",
            cron="@yearly",
            input=f"[1.0, {2**64 + 1}]",
            labels=r"to=a\,b, by=c",
            catch_up="60",
        )
        page.confirm("Save")
        page.act("Pause")
        page.see("Paused", "yearly/", within="tr")
        before = stored()
        self.assertEqual((before["labels"], before["catch_up"]), ({"to": "a,b", "by": "c"}, 60))
        page.click("Edit")
        page.fill(time_zone="Europe/London")
        page.confirm("Save")
        self.assertEqual(repr(stored()), repr(before | {"time_zone": "Europe/London"}))
        page.act("Delete")
        page.see("No schedules")

    def test_functions_limits_and_quotas_are_shown(self):
        workflow.set_limit(self.client, "shipment/", "west", concurrency=20)
        eventually(
            "it is set", lambda: Api(self.url).raw("PUT", "/v1/quotas?tenant=shop&rate=5000")[0] == 200
        )
        self.open("functions").see("Configured shipment/*", "west shipment/* 20 Any")
        self.open("cluster").see("shop", "of 5,000", within="tr")

    def test_keys_locks_queues_and_records_are_shown(self):
        metalog.State(self.client, "shop/", lambda _, op: (op, None)).apply("till", {"euros": 7})
        fence = metalog.Lock(self.client, "shop/door", lease=3000).acquire()
        queue = metalog.Queue(self.client, "mail", lease=3000, attempts=1)
        for number in range(5):
            queue.put({"letter": number})
        queue.take(3, wait=PATIENCE_S)[0].retry()
        eventually("it is a dead letter", lambda: self.client.latest("mail/$dead/$items"))
        page = self.open("state")
        page.click("shop/")
        page.see("shop/till", '{"euros":7}', within="tr")
        page.see("shop/door", f"Held with fence {fence}", within="tr")
        page.click("Queues")
        page.see("mail 4 2 0", within="tr")
        page.click("1")
        page.see("mail/$dead/$items", '{"letter":0}', within="tr")

    def test_a_tag_is_followed_and_read_back_to_what_is_erased(self):
        self.client.append("diary", "a secret")
        self.client.erase("diary")
        self.client.append("diary", b"\xff")
        page = self.open("log", tag="diary")
        page.see("(binary)", "1 record,", "trimmed or erased")
        page.click("Follow")
        self.client.append("diary", "the news")
        page.see("the news", "2 records")

    def test_what_others_wrote_stays_text_and_spoils_no_page(self):
        markup = '<img src=x id="planted">'
        workflow.start(self.client, markup, markup, labels={"__proto__": markup})
        odd = '{"step": {"toString": 1}, "events": [{"toString": 1}], "error": [], "event": 7, "ms": 1e308}'
        for kind in "call", "called", "step", "sleep", "signal", "workflow/suspend", "workflow/child":
            for number, data in enumerate([odd, markup, "null", b"\xff", "[" * 10_000 + "]" * 10_000]):
                self.client.append(markup, data, id=f"{kind}/{number}{markup}")
        for name, query in ("workflow", "id"), ("workflows", "prefix"), ("state", "prefix"), ("log", "tag"):
            page = self.open(name, **{query: markup})
            page.see(markup, within="tr")
            page.until("all rows are open", lambda: not self.browser.script(OPEN_ROWS))
            page.see(markup, within="tr")
            self.assertEqual(page.texts("#planted"), [])

    def test_the_cluster_page_has_a_rate_and_notices_a_node_that_stops(self):
        page = self.open("cluster")

        def has_rate():
            self.client.append("load", "")
            return re.search("[1-9]", "".join(page.texts(".chart strong")[:1]))

        page.until("it shows a rate", has_rate)
        node = self.cluster.nodes("storage")[0]
        page.until(
            "it has a release", lambda: re.search(r"Storage \d+\.\d+\.\d+ ", "".join(page.texts("tr")))
        )
        pause(node["pid"])
        self.addCleanup(os.kill, node["pid"], signal.SIGCONT)
        page.see("Down", node["name"], within="tr")
        page.see("nodes down", within=".notice")

    def test_no_other_page_can_drive_it_or_frame_it(self):
        other = self.enterContext(ThreadingHTTPServer(("127.0.0.1", 0), BaseHTTPRequestHandler))
        threading.Thread(target=other.serve_forever).start()
        self.addCleanup(other.shutdown)
        page = self.browser
        for url in self.url, self.enterContext(console_command("--dir", str(self.cluster.dir))):
            page.open(url)
            page.see("Start workflow")
            page.open(f"http://127.0.0.1:{other.server_port}/")
            page.driver.switch_to.frame(page.script(DRIVE_FROM_ELSEWHERE, url))
            self.assertEqual(page.texts("#app"), [])
            page.driver.switch_to.default_content()
            # A page whose own name leads to this machine has the same origin as the console.
            rebound = {"Host": "page.example", "Metalog-Console": "1"}
            self.assertEqual(Api(url).raw("POST", "/v1/records?tag=driven", b"", rebound)[0], 403)
        self.assertIsNone(self.client.latest("driven"))
