"""Each test tells a lawful history, and plants one breach in it."""

import contextlib
import copy
import unittest
from collections.abc import Iterator

import plant
from calls import NEVER_ANSWERED, PREFIX, Archive, Entry, tombstone_of
from check import Checker
from clocks import DRIFT, Moment
from facts import Outage
from story import A, B, Story


class Case(unittest.TestCase):
    def setUp(self) -> None:
        """A has records 1 and 3, and B has 2 and, as a further tag, 3."""
        self.story = Story()
        self.story.append(A, if_last=0)
        self.story.append(B)
        self.story.append(A, also=B, if_last=1)

    @contextlib.contextmanager
    def breach(self, promise: str) -> Iterator[Story]:
        """All that came before must be lawful. The block gets a copy of it."""
        self.assertEqual(self.story.breaches(), set())
        yield (spoiled := copy.deepcopy(self.story))
        self.assertIn(promise, spoiled.breaches())


class Promises(Case):
    def test_an_acknowledged_record_is_kept(self) -> None:
        for seq in (2, 4):
            with self.breach("1: kept") as story:
                story.attempt(A, seq=seq)

    def test_all_see_one_order(self) -> None:
        self.story.read(A, [1, 3])
        with self.breach("2: one order") as story:
            story.read(A, [1, 3], digest=7)
        with self.breach("2: one order") as story:
            story.evidence.second = copy.deepcopy(story.log)
            story.evidence.second.digests.reverse()
        with self.breach("2: nothing new below") as story:
            story.call("tail", snapshot=4)
            story.append(A)

    def test_numbers_are_dense_and_time_rises(self) -> None:
        for changes in ({"seq": 5}, {"seq": 4, "time": -1}):
            with self.breach("dense numbers, rising time") as story:
                story.log.add(story.log.records[0]._replace(tag="other", **changes))  # type: ignore[arg-type]

    def test_strong_reads_are_fresh(self) -> None:
        self.story.read(A, [1], snapshot=2, start=3.05)
        self.story.read(A, [1], upto=2)
        with self.breach("3: fresh") as story:
            story.read(A, [1], snapshot=2)
        with self.breach("3: fresh") as story:
            story.call("tail", snapshot=2)
        with self.breach("3: fresh") as story:
            story.read(B, [2], "latest", snapshot=None)
        with self.breach("3: fresh") as story:
            story.read(A, [], "by_id", id="id3", snapshot=None)

    def test_a_read_sees_what_another_has_read(self) -> None:
        self.story.append(A, error="unavailable", outcome="unknown")
        self.story.read(A, [1, 3], snapshot=3)
        self.story.read(A, [1, 3, 4])
        with self.breach("3: fresh") as story:
            story.read(A, [1, 3], snapshot=3)

    def test_an_id_makes_one_record(self) -> None:
        self.story.attempt(A, "id1", seq=1, duplicate=True)
        self.story.attempt(A, "id1", "0 other", error="id_reused", seq=1)
        self.story.append(B, id="id1")
        with self.breach("4: one record") as story:
            story.append(A, id="id1")
        with self.breach("4: one maker") as story:
            story.attempt(A, "id1", seq=1)
        with self.breach("4: a retry is a duplicate") as story:
            story.attempt(A, "id1", if_last=0, error="conflict", seq=3)
        with self.breach("request IDs") as story:
            story.attempt(A, "id1", error="id_reused", seq=1)
        with self.breach("1: kept") as story:
            story.attempt(A, "id1", "0 other", seq=1, duplicate=True)

    def test_a_cut_off_engine_serves_only_the_prefix(self) -> None:
        self.story.evidence.outages.append(Outage(Moment("here", 3.5), Moment("here", 99), ["cut"]))
        self.story.read(A, [1, 3], upto=3, engine="cut")
        self.story.read(A, [1, 3], engine="other")
        self.story.read(A, [1, 3], engine="cut", way="sdk")
        self.story.read(A, [1, 3], engine="cut", end=100)
        with self.breach("5: no answer without a quorum") as story:
            story.read(A, [1, 3], engine="cut")
        with self.breach("5: no answer without a quorum") as story:
            story.append(A, engine="cut")


class FinePrint(Case):
    def test_conditions_count_further_tags(self) -> None:
        self.story.attempt(B, if_last=2, error="conflict", seq=3)
        with self.breach("conditions") as story:
            story.append(B, if_last=2)
        for if_last, last in ((0, 2), (3, 3), (2, 0), (None, 3)):
            with self.breach("conditions") as story:
                story.attempt(B, if_last=if_last, error="conflict", seq=last)

    def test_outcomes_are_truthful(self) -> None:
        self.story.append(A, error="unavailable", outcome="unknown")
        with self.breach("truthful outcomes") as story:
            story.append(A, error="unavailable")
        with self.breach("truthful outcomes") as story:
            story.append(A, if_last=0, error="conflict", seq=4)
        with self.breach("truthful outcomes") as story:
            story.store(A, ("never sent", [], "0"))
        with self.breach("conditions") as story:
            story.append(A, if_last=3, error="unavailable", outcome="unknown")

    def test_batches_are_atomic(self) -> None:
        entries: list[Entry] = [("x", [], "0"), ("y", [], "0")]
        self.story.call("append", A, entries=entries[:], error="unavailable", outcome="unknown")
        with self.breach("atomic batches") as story:
            story.store(A, entries[0])
        for entry in entries:
            self.story.store(A, entry)
        with self.breach("atomic batches") as story:
            story.call("tail", snapshot=4)

    def test_pages_are_exact(self) -> None:
        self.story.read(B, [2], limit=1, next=2, more=True)
        self.story.read(B, [3], limit=1, next=2, more=True, backward=True)
        self.story.read(None, [2, 3], after=1)
        self.story.read(B, [2], "latest", upto=2)
        for tag, seen in ((B, [2]), (B, [3]), (B, [3, 2]), (B, [1, 2, 3]), (None, [1, 3])):
            with self.breach("exact reads") as story:
                story.read(tag, seen)
        with self.breach("exact reads") as story:
            story.read(B, [2], limit=1, next=2, more=False)
        with self.breach("exact reads") as story:
            story.read(B, [3], limit=1, next=2, more=False, backward=True)
        with self.breach("exact reads") as story:
            story.read(B, [2, 3], limit=1)
        with self.breach("exact reads") as story:
            story.read(B, [3], "latest", upto=2)

    def test_a_blocking_read_waits(self) -> None:
        self.story.read(A, [], after=3, wait=0.1)
        with self.breach("a blocking read waits") as story:
            story.read(A, [], after=3, wait=0.101)

    def test_beyond_tail_names_the_tail(self) -> None:
        self.story.call("read", A, upto=4, error="beyond_tail", seq=3)
        for upto, tail in ((3, 3), (3, 2), (9, 2)):
            with self.breach("beyond the tail") as story:
                story.call("read", A, upto=upto, error="beyond_tail", seq=tail)

    def test_only_bad_requests_are_refused(self) -> None:
        self.story.attempt(A, deserves="forbidden", error="forbidden")
        with self.breach("bad requests are refused") as story:
            story.read(A, [1, 3], deserves="unauthenticated")
        with self.breach("truthful outcomes") as story:
            story.append(A, deserves="forbidden", error="forbidden")
        with self.breach("no other error") as story:
            story.attempt(A, error="forbidden")

    def test_engines_serve_again(self) -> None:
        self.story.call("read", A, error="unavailable")
        with self.breach("it heals by itself") as story:
            story.call("read", A, error=NEVER_ANSWERED)

    def test_no_account_is_overdrawn(self) -> None:
        self.story.append(A, also=B, data="100")
        with self.breach("no overdraft") as story:
            story.append(A, also=B, data="1")


class Trims(Case):
    def test_only_a_trim_trims(self) -> None:
        with self.breach("trimmed only by a trim") as story:
            story.trimmed(A, 2)
            story.trim(2)
        self.story.trim(2)
        self.story.trimmed(A, 2)
        self.story.read(B, [2, 3])
        with self.breach("trimmed only by a trim") as story:
            story.trimmed(B, 2)
        with self.breach("trimmed only by a trim") as story:
            story.trimmed(A, 2, after=1)
        with self.breach("trimmed only by a trim") as story:
            story.trimmed(A, 2, "latest")
        with self.breach("trimmed only by a trim") as story:
            story.trimmed(A, 2, "by_id", id="id3")

    def test_strong_reads_know_of_a_trim(self) -> None:
        self.story.trim(2)
        self.story.read(A, [1, 3], upto=3)
        with self.breach("a trim holds") as story:
            story.read(A, [1, 3])
        with self.breach("a trim holds") as story:
            story.trim(3)
            story.trimmed(A, 2)

    def test_a_marker_outlives_the_records(self) -> None:
        self.story.trim(4)
        self.story.attempt(A, if_last=0, error="conflict", seq=3)
        for kind in ("read", "latest", "by_id"):
            with self.breach("a trimmed history never looks whole") as story:
                story.read(A, [], kind, id="id3")
        with self.breach("conditions") as story:
            story.append(A, if_last=0)
        self.story.append(A, if_last=3)
        with self.breach("a trimmed history never looks whole") as story:
            story.read(A, [4])

    def test_an_id_protects_while_its_record_is_kept(self) -> None:
        self.story.trim(2)
        self.story.append(A, id="id1")
        with self.breach("4: one record") as story:
            story.append(B, id="id2")

    def test_no_trim_excuses_a_refused_append_that_lands(self) -> None:
        self.story.attempt(A, "id1", "0 other", error="id_reused", seq=1)
        self.story.trim(2)
        with self.breach("truthful outcomes") as story:
            story.store(A, ("id1", [], "0 other"))

    def test_no_trim_excuses_a_second_record_of_an_acknowledged_call(self) -> None:
        self.story.attempt(A, "id1", seq=1, duplicate=True)
        self.story.trim(2)
        with self.breach("truthful outcomes") as story:
            story.store(A, ("id1", [], "0"))

    def test_a_call_in_doubt_makes_one_record_at_most(self) -> None:
        self.story.append(A, error="unavailable", outcome="unknown")
        self.story.trim(5)
        with self.breach("4: one record for each call") as story:
            story.store(A, ("id4", [], "0"))

    def test_a_retry_is_trimmed_only_if_its_record_is(self) -> None:
        self.story.trim(2)
        self.story.attempt(A, "id1", error="trimmed", seq=2, start=4.05)
        with self.breach("4: a retry is a duplicate") as story:
            story.attempt(A, "id3", error="trimmed", seq=2)
        with self.breach("trimmed only by a trim") as story:
            story.attempt(B, error="trimmed", seq=2)
        with self.breach("a trim holds") as story:
            story.attempt(A, "id1", seq=1, duplicate=True)

    def test_a_new_id_is_refused_only_by_a_trim_during_its_call_and_not_for_good(self) -> None:
        self.story.trim(2)
        self.story.attempt(A, error="trimmed", seq=2, retry=True, start=4.05)
        self.story.attempt(A, error="trimmed", seq=2, retry=True, since=1)
        with self.breach("a new ID is not called a repeat") as story:
            story.attempt(A, error="trimmed", seq=2, start=4.05)
        with self.breach("a free ID is accepted") as story:
            story.attempt(A, error="trimmed", seq=2, outcome="unknown")

    def test_an_id_is_taken_for_its_window_and_free_once_its_tag_is_forgotten(self) -> None:
        self.story.trim(4, forget=True, forgets_later=True, window_s=10)
        self.story.attempt(A, "id1", error="trimmed", seq=4)
        self.story.trimmed(A, 4)
        with self.breach("4: an ID stays taken for its window") as story:
            story.append(A, id="id1")
        self.story.attempt(A, "id1", error="trimmed", seq=4, start=20, end=21)
        self.story.trim(4, forget=True, window_s=10, start=22, end=23)
        with self.breach("a free ID is accepted") as story:
            story.attempt(A, "id1", error="trimmed", seq=4, start=24, end=25)
        self.story.append(A, id="id1", start=24, end=25)

    def test_a_late_attempt_makes_no_record(self) -> None:
        self.story.trim(3)
        self.story.append(A, id="id1", since=3)
        with self.breach("4: a late attempt makes no record") as story:
            story.append(B, id="id2", since=2)

    def test_a_slow_reading_ends_whole_or_with_an_error(self) -> None:
        self.story.read(A, [3, 1], "records", backward=True)
        self.story.trim(4, forget=True)
        self.story.trimmed(A, 4, "records", start=4.5, seen=[1])
        with self.breach("a trimmed history never looks whole") as story:
            story.read(A, [1], "records", start=4.5)
        with self.breach("a trimmed history never looks whole") as story:
            story.read(A, [3], "records", start=4.5, backward=True)

    def test_a_page_with_no_room_says_whether_there_is_more(self) -> None:
        self.story.read(A, [], limit=0, more=True)
        self.story.read(A, [], limit=0, after=3)
        for after, more in (0, False), (3, True):
            with self.breach("exact reads") as story:
                story.read(A, [], limit=0, after=after, more=more)

    def test_a_forgotten_tag_is_new(self) -> None:
        self.story.trim(4, forget=True)
        self.story.read(A, [])
        self.story.attempt(A, if_last=3, error="conflict", seq=0)
        with self.breach("forget makes a tag new") as story:
            story.attempt(A, if_last=0, error="conflict", seq=3)
        self.story.append(A, if_last=0)
        self.story.append(B)
        for tag in (A, B):
            with self.breach("forget makes a tag new") as story:
                story.trimmed(tag, 4)

    def test_a_reader_below_a_forgetting_is_stopped_and_no_other(self) -> None:
        self.story.trim(4, forget=True)
        self.story.trimmed(A, 4, after=1)
        self.story.trimmed("unused", 4, after=1)
        with self.breach("a trimmed history never looks whole") as story:
            story.read(A, [], after=1)
        with self.breach("trimmed only by a trim") as story:
            story.trimmed("unused", 4)
        with self.breach("trimmed only by a trim") as story:
            story.trimmed(A, 4, after=3)
        with self.breach("trimmed only by a trim") as story:
            story.append(B)
            story.trimmed(A, 5, after=1)

    def test_no_other_tag_is_forgotten(self) -> None:
        self.story.append(A)
        self.story.trim(4, forget=True)
        self.story.trimmed(A, 4)
        with self.breach("a trimmed history never looks whole") as story:
            story.read(A, [4])

    def test_a_prefix_read_gets_all_of_a_forgotten_history_or_none(self) -> None:
        self.story.trim(4, forget=True)
        self.story.read(A, [1, 3], upto=3)
        self.story.read(A, [], upto=3)
        with self.breach("exact reads") as story:
            story.read(A, [1], upto=3)
        with self.breach("a trimmed history never looks whole") as story:
            story.read(A, [3], upto=3)

    def test_a_forget_that_races_an_append_goes_one_way(self) -> None:
        trim = self.story.trim(4, forget=True)
        self.story.append(A, also=B, start=trim.start)
        self.story.read(A, [4])
        self.story.trimmed(B, 4)
        with self.breach("readers agree on a forget") as story:
            story.trimmed(A, 4)
        with self.breach("readers agree on a forget") as story:
            story.read(B, [4])

    def test_an_unanswered_forget_may_happen_or_not(self) -> None:
        with self.breach("exact reads") as story:
            story.read(A, [])
            story.trim(4, forget=True)
        self.story.trim(4, forget=True, error="unavailable", outcome="unknown")
        self.story.read(A, [1, 3])
        self.story.read(A, [])


class Holds(Case):
    def setUp(self) -> None:
        """A is held by record 4, and all four are trimmed and forgotten."""
        super().setUp()
        self.story.append(A, hold=True)
        self.story.trim(5, forget=True)

    def test_a_given_up_ids_window_runs_from_the_release(self) -> None:
        self.story.evidence.calls[-1].window_s = 10
        self.story.call("release", A, before=2, start=100, end=101)
        self.story.attempt(A, "id1", error="trimmed", seq=5, start=102, end=103)
        with self.breach("4: an ID stays taken for its window") as story:
            story.append(A, id="id1", start=108, end=109)
        self.story.append(A, id="id1", start=110, end=111)

    def test_a_held_tag_keeps_its_records_ids_and_conditions(self) -> None:
        self.story.read(A, [1, 3, 4])
        self.story.attempt(A, "id1", seq=1, duplicate=True)
        self.story.attempt(A, if_last=0, error="conflict", seq=4)
        with self.breach("a hold keeps") as story:
            story.trimmed(A, 5)
        with self.breach("a trimmed history never looks whole") as story:
            story.read(A, [])
        with self.breach("4: one record") as story:
            story.append(A, id="id1")
        with self.breach("conditions") as story:
            story.append(A, if_last=0)
        with self.breach("a trim holds") as story:
            story.read(B, [2, 3])

    def test_a_hold_brings_nothing_back(self) -> None:
        self.story.append(B)
        self.story.trim(6)
        self.story.append(B, hold=True)
        self.story.trimmed(B, 6)
        with self.breach("a trim holds") as story:
            story.read(B, [5, 6], after=4)

    def test_the_records_go_with_the_trim_that_passes_the_release(self) -> None:
        self.story.append(A, release=True)
        self.story.read(A, [1, 3, 4, 5])
        with self.breach("a hold keeps") as story:
            story.trimmed(A, 5)
        self.story.trim(6)
        self.story.trimmed(A, 6)
        with self.breach("a trim holds") as story:
            story.read(A, [1, 3, 4, 5])

    def test_a_release_that_lands_twice_ends_the_hold_at_its_first_record(self) -> None:
        self.story.append(A, id="last", release=True, error="unavailable", outcome="unknown")
        self.story.trim(6)
        self.story.append(A, id="last", release=True)
        self.story.trimmed(A, 6)
        with self.breach("a trim holds") as story:
            story.read(A, [1, 3, 4, 5, 6])

    def test_a_release_without_a_record_shows_at_once(self) -> None:
        self.story.call("release", A, error="unavailable", outcome="unknown")
        self.story.read(A, [1, 3, 4])
        self.story.call("release", A)
        self.story.read(A, [])
        with self.breach("a trim holds") as story:
            story.read(A, [1, 3, 4])

    def test_what_is_given_up_goes_and_no_more(self) -> None:
        self.story.call("release", A, before=3)
        self.story.trimmed(A, 3)
        self.story.read(A, [3, 4], after=2)
        with self.breach("a hold keeps") as story:
            story.trimmed(A, 5)
        with self.breach("a trim holds") as story:
            story.read(A, [1, 3, 4])
        with self.breach("a trimmed history never looks whole") as story:
            story.read(A, [3, 4])


class Erasures(Case):
    def test_the_data_goes_for_all_strong_reads_that_begin_afterwards(self) -> None:
        self.story.erase(A)
        self.story.read(B, [2, 3], erased=[3])
        self.story.read(B, [2, 3], upto=3)
        self.story.read(B, [2, 3], start=4.05)
        with self.breach("an erasure holds") as story:
            story.read(B, [2, 3])
        with self.breach("an erased tag reads as trimmed") as story:
            story.read(A, [1, 3], erased=[1, 3])
        with self.breach("exact reads") as story:
            story.read(A, [])

    def test_it_takes_no_later_record_and_no_other_tags(self) -> None:
        self.story.erase(A, error="unavailable", outcome="unknown")
        self.story.erase(B, error="unavailable")
        self.story.append(A)
        self.story.read(None, [1, 2, 3, 4], erased=[1, 3])
        for seq in (2, 4):
            with self.breach("erased only by an erasure") as story:
                story.read(None, [1, 2, 3, 4], erased=[1, 3, seq])
        with self.breach("trimmed only by a trim") as story:
            story.trimmed(A, 5)

    def test_the_second_reading_has_tombstones_only_for_it(self) -> None:
        def read_again(story: Story, erased: int) -> None:
            story.evidence.second = Archive()
            for record in story.log.records:
                story.evidence.second.add(tombstone_of(record) if record.seq == erased else record)

        self.story.erase(A)
        read_again(self.story, 3)
        with self.breach("erased only by an erasure") as story:
            read_again(story, 2)

    def test_only_a_retry_is_refused_and_it_makes_no_record(self) -> None:
        self.story.erase(A)
        self.story.attempt(A, "id1", error="trimmed", seq=1)
        self.story.append(A, if_last=3)
        with self.breach("trimmed only by a trim") as story:
            story.attempt(A, error="trimmed", seq=1)
        with self.breach("an erasure holds") as story:
            story.attempt(A, "id1", seq=1, duplicate=True)
        with self.breach("4: one record") as story:
            story.append(A, id="id1")

    def test_a_reader_of_the_tag_misses_no_live_record(self) -> None:
        self.story.append(B)
        self.story.erase(B)
        self.story.append(B)
        self.story.trimmed(B, 3)
        self.story.trimmed(B, 5, after=3)
        self.story.trimmed(B, 5, limit=2, backward=True)
        self.story.trimmed(B, 3, "by_id", id="id2")
        for kind in ("read", "latest", "by_id"):
            with self.breach("trimmed only by a trim") as story:
                story.trimmed(B, 5, kind, id="id5" * (kind == "by_id"))


class Scans(Case):
    def test_a_prefix_gives_the_records_that_carry_it(self) -> None:
        self.story.read(None, [2, 3], prefix=B)
        self.story.read(None, [], prefix=B, next=1, more=True)
        for seen in ([2], [1, 2, 3]):
            with self.breach("exact scans") as story:
                story.read(None, seen, prefix=B)
        with self.breach("exact scans") as story:
            story.read(None, [2], prefix=B, next=2)

    def test_a_home_tag_is_in_exactly_one_share(self) -> None:
        self.story.read(None, [1, 3], prefix=PREFIX, share=(0, 2))
        self.story.read(None, [2], prefix=PREFIX, share=(1, 2))
        for seen in ((), (2, 3)):
            with self.breach("a tag is in one share") as story:
                story.read(None, list(seen), prefix=PREFIX, share=(1, 2))

    def test_a_mark_says_that_the_scan_has_more_of_the_batch(self) -> None:
        entries: list[Entry] = [("x", [B], "0"), ("y", [B], "0"), ("z", [], "0")]
        for entry in entries:
            self.story.store(A, entry)
        self.story.call("append", A, entries=entries, seq=4)
        self.story.read(None, [4, 5, 6], after=3, prefix=A, batches=True, marked=[4, 5])
        self.story.read(None, [4, 5], after=3, prefix=B, batches=True, marked=[4])
        for marked in ([], [4, 5]):
            with self.breach("a scan marks batches") as story:
                story.read(None, [4, 5], after=3, prefix=B, batches=True, marked=marked)


class Spoiling(Case):
    def test_a_run_without_faults_or_trims_has_answers_for_all_the_other_ways(self) -> None:
        entries: list[Entry] = [("x", [], "0"), ("y", [], "0")]
        for entry in entries:
            self.story.store(A, entry)
        self.story.call("append", A, entries=entries, seq=4)
        self.story.attempt(A, if_last=0, error="conflict", seq=5)
        self.story.read(A, [1, 3, 4, 5])
        self.story.read(A, [], after=5, wait=0.1)
        self.assertEqual(self.story.breaches(), set())
        found = plant.noticed(Checker(self.story.evidence))
        self.assertEqual({promise for promise in found if not found[promise]}, plant.NEED_LUCK)
        self.assertTrue(plant.is_convincing(found))

    def test_a_run_with_too_little_to_spoil_convinces_nobody(self) -> None:
        self.assertFalse(plant.is_convincing(plant.noticed(Checker(self.story.evidence))))


class TwoMachines(Case):
    """The other clock is 500 s behind. Beacons take 1 ms, and stop once record 3 is acknowledged."""

    ACKNOWLEDGED = 3.1 - 500

    def setUp(self) -> None:
        super().setUp()
        for time, delay in ((1, 0.05), (3, 0.001), (3.05, 0.2)):
            self.story.evidence.beacons += [
                (Moment("here", time), Moment("there", time - 500 + delay)),
                (Moment("there", time - 500), Moment("here", time + delay)),
            ]

    def stale_read(self, story: Story, start: float) -> None:
        story.read(A, [1], snapshot=2, clock="there", start=start, end=start + 0.1)

    def test_a_stale_read_is_noticed_just_after_a_beacons_delay(self) -> None:
        self.stale_read(self.story, self.ACKNOWLEDGED + 0.0009)
        with self.breach("3: fresh") as story:
            self.stale_read(story, self.ACKNOWLEDGED + 0.0012)

    def test_doubt_grows_while_the_recorders_are_apart(self) -> None:
        self.story.append(A, start=13, end=13)
        self.story.read(A, [1, 3], snapshot=3, clock="there", start=13 - 500 + 10 * DRIFT, end=14 - 500)
        with self.breach("3: fresh") as story:
            story.read(A, [1, 3], snapshot=3, clock="there", start=13.01 - 500, end=14 - 500)

    def test_an_outage_applies_to_the_other_machine(self) -> None:
        self.story.evidence.outages.append(Outage(Moment("here", 4), Moment("here", 6), []))
        self.story.call("tail", snapshot=3, clock="there", start=5 - 500, end=6 - 500)
        with self.breach("5: no answer without a quorum") as story:
            story.call("tail", snapshot=3, clock="there", start=5 - 500, end=5.9 - 500)

    def test_a_clock_that_jumped_stops_the_check(self) -> None:
        self.story.evidence.beacons.append((Moment("here", 4), Moment("there", 3.9 - 500)))
        with self.assertRaisesRegex(ValueError, "jumped"):
            self.story.breaches()
