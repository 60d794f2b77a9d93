"""What a token writes by plain appends gives it no right to an object or a tag that it lacks."""

import json
import unittest

import metalog
from secure_cluster import SecureCluster
from watching import PATIENCE_S


def sums(client):
    return metalog.State(client, "", lambda total, more: (total + more, total + more), initial=0)


class Forgeries(unittest.TestCase):
    @classmethod
    def setUpClass(cls):
        cls.cluster = SecureCluster("--engines", "1")
        cls.addClassCleanup(cls.cluster.close)
        cls.engine = cls.cluster.nodes("engine")[0]["address"]
        cls.root = cls.connect("--all")
        cls.shop = cls.connect("--read", "shop/", "--append", "shop/")

    @classmethod
    def connect(cls, *rights):
        return cls.enterClassContext(
            metalog.Client(cls.engine, token=cls.cluster.token(*rights), timeout=PATIENCE_S)
        )

    def offer(self, key, **fields):
        value = {"version": 1, "state": 0, "offer": {"mark": "$mark/1-1", "version": 1, "state": 9} | fields}
        self.shop.append(key, json.dumps(value), id=f"$state/{self.shop.tail()}/0")

    def test_a_signal_is_no_job(self):
        webhook, queue = self.connect("--signal", "shop/"), metalog.Queue(self.shop, "shop/q")
        for tag in "shop/q/$items", "shop/q/$dead/$items":
            with self.assertRaisesRegex(metalog.MetalogError, "^forbidden"):
                webhook.append(tag, '{"body":"forged"}', id="signal/1")
        queue.put("real", id="signal/1")
        self.assertEqual([job.body for job in queue.take(10)], ["real"])

    def test_signals_spoil_no_name(self):
        webhook = self.connect("--signal", "shop/")
        webhook.append("shop/lock", "", id="signal/1")
        metalog.Lock(self.shop, "shop/lock").acquire()
        for batch in range(11):
            webhook.append_batch("shop/key", [metalog.Entry("", f"signal/{batch}/{n}") for n in range(1000)])
        self.assertEqual(sums(self.shop).apply("shop/key", 1), 1)

    def test_a_forged_offer_has_nothing_written_to_its_home(self):
        seq = self.root.append("bill/plain", "", also=["bill/index"]).seq
        sums(self.root).apply("bill/key", 1)
        homes = [("bill/new", 0), ("bill/new", 1), ("bill/plain", seq), ("", seq), ("bill/index", seq)]
        before = [record.seq for record in self.root.records(prefix="bill/")]
        for home, last in [*homes, ("bill/key", before[-1])]:
            for stamp in {}, {"stamp": "1"}:
                self.offer("shop/forger", home=home, home_last=last, **stamp)
                self.assertEqual(sums(self.root).apply("shop/forger", 1), 1)
        self.assertEqual([record.seq for record in self.root.records(prefix="bill/")], before)

    def leave_an_offer_open(self, home, key, *rights, **changes):
        """Writes a failed transaction's offer again, as if its engine had crashed before taking it back."""
        keys = [home, key, "tax/unwritable"]
        for each in keys:
            sums(self.root).apply(each, 0)
        with self.assertRaisesRegex(metalog.MetalogError, "^forbidden"):
            sums(self.connect("--read", "*", *rights)).transact(keys, lambda _: ([1, 1, 1], None))
        record = next(it for it in self.shop.records(key) if b'"offer"' in it.data)
        self.offer(key, **json.loads(record.data)["offer"] | changes)

    def test_a_transaction_without_the_right_to_its_home_has_nothing_written_there(self):
        self.leave_an_offer_open("bank/foreign", "shop/thief", "--append", "shop/")
        self.assertEqual(sums(self.root).apply("shop/thief", 5), 5)
        self.assertTrue(self.root.latest("bank/foreign").id.startswith("$state/"))

    def test_a_keys_owner_can_abort_a_transaction_whose_home_is_anothers(self):
        self.leave_an_offer_open("bank/home", "shop/own", "--append", "shop/", "--append", "bank/")
        self.assertEqual(sums(self.shop).apply("shop/own", 5), 5)
        self.assertTrue(self.root.latest("bank/home").id.startswith("$fence/"))

    def test_an_offer_of_a_retired_secret_is_aborted_only_with_the_writers_own_rights(self):
        self.leave_an_offer_open(
            "bank/old", "shop/old", "--append", "shop/", "--append", "bank/", mark="$mark/1-1"
        )
        self.assertRaisesRegex(metalog.MetalogError, "^forbidden", sums(self.shop).apply, "shop/old", 5)
        self.assertTrue(self.root.latest("bank/old").id.startswith("$state/"))
        self.assertEqual(sums(self.root).apply("shop/old", 5), 5)
        self.assertTrue(self.root.latest("bank/old").id.startswith("$fence/"))
