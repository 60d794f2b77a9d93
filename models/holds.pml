// One tag's hold on one replica, which may lag, crash and be rebuilt. journal/holds.md has the rules.
//
// The shard's log and the metalog are one agreed history, which the sequencers' model covers. `truth` applies
// each change at its cut. The replica applies them later, copies what is held, and frees its log. Whenever it
// may answer, it must give the true trim point of the tag, and still have every record from there on.
//
// Each WITHOUT_ macro drops one rule.

#ifndef RECORDS
#define RECORDS 3
#endif
#define ENTRIES (RECORDS + 1)
#define NEVER 99

mtype = { PLAIN, HOLD, RELEASE, LINK, END };

typedef Hold { byte floor; byte newest; byte released = NEVER };

#define keeps(h, point) (h.floor != 0 && h.released >= point)
#define kept_from(h, point) (keeps(h, point) -> h.floor : point)
#define bit_of(seq) (1 << seq)
// The records in [from, to).
#define range(from, to) (from < to -> bit_of(to) - bit_of(from) : 0)

// The agreed history. Every record carries the tag.
mtype kind[ENTRIES];
byte number[ENTRIES];  // For END, the tag's last record.
byte point[ENTRIES];   // The trim point that a hold begins at.
byte length, tail;
byte before = 1;
byte length_at_trim;
Hold truth;

// The primary's entry that waits for its cut.
mtype pending;
byte pending_point;
byte end_upto = NEVER;  // The tail when a release without a record began. Its attempt may come at any time.
bool ended;

// A call that was told `duplicate` of a held record, and whose other attempt may come at any time.
byte call_record, call_since;

// The replica.
byte settled;
Hold known;
byte in_log, unindexed_links, copied, unsynced_copies;
byte copied_forward = 1;
byte freed = 1;
byte saved_carried = 1;
byte saved_copies;

inline apply(h, entry) {
  if
  :: kind[entry] == HOLD ->
    h.floor = (keeps(h, point[entry]) -> h.floor : point[entry]);
    h.newest = number[entry];
    h.released = NEVER
  :: (kind[entry] == RELEASE || kind[entry] == END) && h.released == NEVER -> h.released = number[entry]
  :: else
  fi
}

inline order() {
  kind[length] = pending;
  tail = tail + (pending == END -> 0 : 1);
  number[length] = tail;
  point[length] = before;
  if
  :: pending == END && truth.newest > end_upto -> skip  // The call came before that hold.
  :: else -> apply(truth, length)
  fi;
#ifdef WITHOUT_FLOOR_AT_THE_CUT
  point[length] = pending_point;
#endif
  length++;
  pending = 0;
  pending_point = 0
}

#ifdef WITHOUT_JUDGED_RELEASES
#define may_end true
#else
#define may_end (truth.newest <= end_upto)
#endif

#ifdef WITHOUT_CATCHING_UP
#define caught_up true
#else
#define caught_up (settled >= length_at_trim)
#endif

#ifdef WITHOUT_CLOSED_LINKS
#define links_closed true
#else
#define links_closed (unindexed_links == 0)
#endif

#ifdef WITHOUT_SYNCED_COPIES
#define copies_synced true
#else
#define copies_synced (unsynced_copies == 0)
#endif

#ifdef WITHOUT_CHECKPOINT
#define may_free copied_forward
#else
#define may_free saved_carried
#endif

#ifdef WITHOUT_IDS_FROM_THE_FLOOR
#define finds_id (call_record >= before)
#else
#define finds_id (call_record >= kept_from(truth, before))
#endif

// A trim has passed a releasing record that the call's date doesn't reach past.
#ifdef WITHOUT_DATING_BY_RELEASES
#define too_old false
#else
#define too_old (passed_release >= call_since)
#endif
byte passed_release;

byte i;

active proctype shard() {
end:
  do
  :: atomic { pending == 0 && tail < RECORDS ->
       if :: pending = PLAIN :: pending = HOLD :: pending = RELEASE :: pending = LINK fi;
       pending_point = before }
  :: atomic { end_upto == NEVER && call_record == 0 -> end_upto = tail }
  :: atomic { pending == 0 && end_upto != NEVER && !ended && may_end -> ended = true; pending = END }
  :: atomic { pending != 0 -> order() }
  :: atomic { before <= tail ->
       if
       :: truth.released == before -> passed_release = before
       :: else
       fi;
       before++;
       length_at_trim = length }

  // Late attempts. Releases without a record keep the IDs instead, which the stories cover.
  :: atomic { call_record == 0 && end_upto == NEVER && kept_from(truth, before) < before ->
       call_record = truth.floor;
       call_since = before }
  :: atomic { call_record != 0 && !finds_id -> assert(too_old) }

  // The replica.
  :: atomic { settled < length ->
       apply(known, settled);
       if
       :: kind[settled] == END
       :: kind[settled] == LINK -> unindexed_links = unindexed_links | bit_of(number[settled])
       :: else -> in_log = in_log | bit_of(number[settled])
       fi;
       settled++ }
  :: atomic { unindexed_links != 0 -> in_log = in_log | unindexed_links; unindexed_links = 0 }
  :: atomic { copied_forward < before && caught_up && links_closed ->
       i = kept_from(known, before);
       i = (i > copied_forward -> i : copied_forward);
       unsynced_copies = unsynced_copies | (in_log & range(i, before));
       i = 0;
       copied_forward = before }
  :: atomic { unsynced_copies != 0 -> copied = copied | unsynced_copies; unsynced_copies = 0 }
  :: atomic { saved_carried != copied_forward && copies_synced -> saved_carried = copied_forward; saved_copies = copied }
  :: atomic { freed < may_free -> freed = may_free; in_log = in_log & ~range(1, freed) }
  // A power loss. The log's rest is settled again before the replica answers, which changes nothing here.
  :: atomic { copied_forward = saved_carried; copied = saved_copies; unsynced_copies = 0 }
  // A new replica takes this one's place, and copies it.
  :: atomic { saved_carried == copied_forward && unsynced_copies == 0 ->
       in_log = in_log & ~range(1, freed);
#ifdef WITHOUT_COPYING_THE_FILE
       copied = 0;
       saved_copies = 0;
#endif
     }

  // A read.
  :: atomic { settled == length && unindexed_links == 0 ->
       assert(kept_from(known, before) == kept_from(truth, before));
       i = kept_from(truth, before);
       i = range(i, (tail + 1));
       assert((i & ~((in_log & ~range(1, copied_forward)) | copied | unsynced_copies)) == 0);
       i = 0 }
  od
}
