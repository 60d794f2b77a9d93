import hashlib
import unittest

import metalog
from object_case import together
from secure_cluster import SecureCluster
from watching import PATIENCE_S, fetch


def add(total, amount):
    return total + amount, total + amount


class Rights(unittest.TestCase):
    def test_a_token_reaches_only_its_own_names(self):
        cluster = SecureCluster("--engines", "2")
        self.addCleanup(cluster.close)
        engines = cluster.nodes("engine")

        def connect(token, engine=0):
            return self.enterContext(
                metalog.Client(engines[engine]["address"], token=token, timeout=PATIENCE_S)
            )

        token = cluster.token("--read", "a/", "--append", "a/")
        owner, states = (
            connect(token),
            [metalog.State(connect(token, n), "a/", add, initial=0) for n in range(2)],
        )
        self.assertCountEqual(together(lambda n: states[n % 2].apply("k", 1), range(100)), range(1, 101))
        metalog.Queue(owner, "a/q").put("secret")
        fence = metalog.Lock(owner, "a/l", lease=3000).acquire()

        stranger = connect(cluster.token("--read", "b/", "--append", "b/"))
        reader = connect(cluster.token("--read", "*", "--append", "b/"))
        writes = [
            lambda it: metalog.State(it, "", add, initial=0).apply("a/k", 1),
            lambda it: metalog.State(it, "", initial=0).transact(["b/k", "a/k"], lambda _: ([1, 1], None)),
            lambda it: it.call(metalog.request.api("POST", "/v1/state/clear", {"key": "a/k"}, id="c")),
            lambda it: metalog.Queue(it, "a/q").put(1),
            lambda it: metalog.Queue(it, "a/q").take(),
            lambda it: metalog.Lock(it, "a/l").release(fence),
        ]
        reads = [
            lambda it: metalog.State(it, "").get_many(["b/k", "a/k"]),
            lambda it: metalog.Queue(it, "a/q").size(),
            lambda it: it.position("a/p"),
        ]
        erasures = [lambda it: metalog.State(it, "").erase("a/k")]
        for client, calls in (stranger, writes + reads), (reader, writes), (owner, erasures):
            for call in calls:
                self.assertRaisesRegex(metalog.MetalogError, "^forbidden", call, client)

        self.assertEqual(metalog.State(reader, "", initial=0).get_many(["a/k", "b/k"]), [100, 0])
        self.assertEqual(metalog.Queue(owner, "a/q").size().depth, 1)
        metalog.Lock(owner, "a/l").renew(fence)
        metrics = fetch(engines[0]["http"] + "/metrics")[1]
        self.assertIn(
            f'metalog_queue_depth{{queue="{hashlib.sha256(b"a/q").hexdigest()[:16]}"}} 1\n', metrics
        )
        self.assertNotIn("a/q", metrics)

    def test_the_right_to_append_is_enough_to_put_a_dead_letter_back(self):
        cluster = SecureCluster("--engines", "1")
        self.addCleanup(cluster.close)

        def queue(*rights):
            options = {"token": cluster.token("--append", "a/", *rights), "timeout": PATIENCE_S}
            client = metalog.Client(
                cluster.nodes("engine")[0]["address"], silence_limit=PATIENCE_S, **options
            )
            return metalog.Queue(self.enterContext(client), "a/q", lease=3000, attempts=1)

        producer, consumer = queue(), queue("--read", "a/")
        producer.put(1, id="job")
        consumer.take()[0].retry()
        self.assertTrue(consumer.dead_letters.take(wait=PATIENCE_S))
        self.assertFalse(producer.put(1, id="job").duplicate)
