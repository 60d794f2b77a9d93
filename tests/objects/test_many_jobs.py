"""Many jobs in one call, through Python and the command line."""

import dataclasses
import json
import subprocess

import metalog
from local_cluster import METALOG
from metalog import NewJob, Queue, request
from object_case import FOR_EVER, ObjectCase, together
from watching import PATIENCE_S


def jobs_of(*ids):
    return [NewJob(f"job {id}", str(id)) for id in ids]


class ManyJobs(ObjectCase):
    def setUp(self):
        self.name = self._testMethodName
        self.queue = Queue(self.client, self.name, lease=FOR_EVER, attempts=1)

    def test_new_jobs_keep_their_order_and_each_id_counts_once_in_any_company(self):
        self.assertEqual(self.queue.put_many(jobs_of(1, 2, 3)), [False] * 3)
        self.assertEqual(self.queue.put_many(jobs_of(1, 2, 3)), [True] * 3)
        self.assertTrue(self.queue.put("job 2", id="2").duplicate)
        self.assertEqual(self.queue.put_many(jobs_of(4, 2)), [False, True])
        self.assertEqual(self.queue.put_many([NewJob(None), NewJob("later", delay=FOR_EVER)]), [False] * 2)
        self.assertEqual(self.queue.put_many([]), [])
        jobs = self.queue.take(100)
        self.assertEqual([job.body for job in jobs], ["job 1", "job 2", "job 3", "job 4", None])
        self.assertEqual([self.queue.ack_many(given) for given in (jobs, jobs + jobs, [])], [[]] * 3)
        self.assertEqual(self.queue.size().depth, 1)

    def test_a_repeat_of_the_call_repeats_the_jobs_that_have_no_id(self):
        for is_repeat in False, True:
            body = '{"jobs": [{"body": 1}, {"body": 1}]}'
            put = request.api("POST", "/v1/queues/put-many", {"name": self.name}, body, id="call")
            self.assertEqual(self.client.call(put), {"duplicates": [is_repeat] * 2})

    def test_overlapping_calls_through_two_engines_put_and_finish_each_job_once(self):
        queues = [Queue(client, self.name, lease=FOR_EVER) for client in self.clients]
        puts = together(lambda n: queues[n % 2].put_many(jobs_of(*range(10 * n, 10 * n + 30))), range(20))
        self.assertEqual(sum(put.count(False) for put in puts), 220)

        def consume(n):
            ids = []
            while jobs := queues[n % 2].take(7):
                ids += [int(job.id) for job in jobs]
                self.assertEqual(queues[1 - n % 2].ack_many(jobs), [])
            return ids

        self.assertEqual(sorted(id for ids in together(consume, range(8)) for id in ids), list(range(220)))
        self.assertEqual(self.queue.size().depth, 0)

    def test_a_reused_id_is_named_and_stops_no_other_job(self):
        self.queue.put("another", id="2")
        with self.assertRaisesRegex(metalog.IdReused, 'except for the IDs "2":') as raised:
            self.queue.put_many(jobs_of(1, 2, 3))
        self.assertEqual(raised.exception.outcome, "unknown")
        # A duplicate may be the answer to the engine's own second attempt.
        with self.assertRaises(metalog.IdReused) as raised:
            self.queue.put_many(jobs_of(1, 2, 3))
        self.assertEqual(raised.exception.outcome, "unknown")
        self.assert_refused("id_reused", self.queue.put_many, jobs_of(2))
        self.assertCountEqual([job.body for job in self.queue.take(9)], ["another", "job 1", "job 3"])

    def test_a_job_that_comes_twice_is_put_once(self):
        self.assertCountEqual(self.queue.put_many(jobs_of(1, 2, 1)), [False, False, True])
        with self.assertRaisesRegex(metalog.IdReused, 'except for the IDs "3":'):
            self.queue.put_many([NewJob("one", "3"), NewJob("another", "3")])
        self.assertCountEqual([job.id for job in self.queue.take(9)], "123")

    def test_another_queues_receipts_are_refused(self):
        self.queue.put_many(jobs_of(1, 2))
        done, open = self.queue.take(2)
        done.ack()
        for name in self.name + "-unused", self.queue.dead_letters.name:
            foreign = dataclasses.replace(open, queue=Queue(self.client, name))
            self.assert_refused("invalid", foreign.ack)
            with self.assertRaisesRegex(metalog.MetalogError, f"{open.receipt} isn't of the queue"):
                foreign.queue.ack_many([foreign])
        self.assertEqual(self.queue.ack_many([done, open]), [])

    def test_dead_letters_are_named_and_can_be_put_back_together(self):
        self.queue.put_many(jobs_of(1, 2, 3))
        jobs = self.queue.take(3)
        jobs[1].retry()
        self.assertEqual(self.queue.ack_many(jobs), [jobs[1]])
        letters = self.queue.dead_letters.take(9, wait=PATIENCE_S)
        self.assertEqual(self.queue.ack_many(jobs), [jobs[1]])
        self.assertEqual(self.queue.put_many([NewJob(it.body, it.id) for it in letters]), [False])
        self.assert_refused("invalid", self.queue.ack_many, letters)
        self.assertEqual(self.queue.dead_letters.ack_many(letters), [])
        self.assertEqual([job.id for job in self.queue.take(9)], ["2"])

    def test_one_bad_part_refuses_the_whole_call(self):
        def post(verb, body):
            self.client.call(request.api("POST", f"/v1/queues/{verb}", {"name": self.name}, body))

        self.queue.put(0)
        receipt = self.queue.take()[0].receipt
        for code, job in [
            ("invalid", '{"body": 1, "id": ""}'),
            ("invalid", '{"body": 1, "id": 7}'),
            ("invalid", r'{"body": 1, "id": "\ud83c"}'),
            ("invalid", '{"body": 1, "delay": -1}'),
            ("invalid", '{"body": 1, "delay": 1e9}'),
            ("invalid", '{"body": 1, "dealy": 1}'),
            ("invalid", '{"body": [1,]}'),
            ("invalid", "{}"),
            ("invalid", "1"),
            ("too_large", json.dumps({"body": 1, "id": "b" * 129})),
            ("too_large", json.dumps({"body": "x" * 65536})),
            ("too_large", ",".join(['{"body": 1}'] * 100)),
        ]:
            with self.subTest(job[:40]):
                self.assert_refused(code, post, "put-many", f'{{"jobs": [{{"body": 1, "id": "a"}}, {job}]}}')
        self.assert_refused("invalid", post, "put-many", '{"jobs": [{"body": 1}], "delay": 5}')
        self.assert_refused("too_large", self.queue.put_many, [NewJob("x" * 60_000)] * 20)
        self.assert_refused("invalid", post, "ack-many", json.dumps({"receipts": [receipt, "7"]}))
        self.assert_refused("too_large", post, "ack-many", json.dumps({"receipts": [receipt] * 101}))
        self.assertEqual(self.queue.size().depth, 1)

    def test_the_command_line(self):
        def jobs(verb, *words, input=""):
            command = [METALOG, "jobs", verb, "--dir", self.cluster.dir, self.name, *words]
            done = subprocess.run(command, input=input, capture_output=True, text=True)
            return done.returncode, done.stdout + done.stderr

        self.assertEqual(jobs("put", "[1,2]", "--id", "a"), (0, "put 1; duplicates: 0\n"))
        self.assertEqual(
            jobs("put", *(f"--id={id}" for id in "abc"), input='[1,2]\n2\n"x"\n'),
            (0, "put 2; duplicates: 1\n"),
        )
        self.assertIn("job 2 isn't JSON", jobs("put", input='1\n1},{"body":2')[1])
        rows = [line.split("\t") for line in jobs("take", "--max", "9", "--lease", "3000")[1].splitlines()]
        self.assertEqual([row[1:] for row in rows], [["1", "a", "[1,2]"], ["1", "b", "2"], ["1", "c", '"x"']])
        self.assertEqual(jobs("ack", input="\n".join(row[0] for row in rows)), (0, "acknowledged 3\n"))
        self.assertEqual(self.queue.size().depth, 0)

        values = [{"name": "René", "note": 'a "b"\n\\ \x7f\x85'}, ["\t"]]
        lines = "\ufeff" + "\r\n".join(json.dumps(it, separators=(",\t", ":")) for it in values)
        self.assertEqual(jobs("put", input=lines), (0, "put 2; duplicates: 0\n"))
        self.queue.put(values[0])
        bodies = [line.split("\t", 3)[3] for line in jobs("take", "--max", "9")[1].splitlines()]
        self.assertEqual([json.loads(it) for it in bodies], [*values, values[0]])
        self.assertTrue(all(it.isprintable() for it in bodies), bodies)

        metalog.State(self.client, self.name, lambda _, op: (op, None)).apply("-key", values[0])
        shown = self.cluster.run("state", self.name + "-key")
        self.assertEqual(json.loads(shown.split("\t")[2]), values[0])
