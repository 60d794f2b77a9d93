// The erasing of one tag, as a shard with its links sees it. journal/erasing.md has the rules.
//
// Each record has a link, which is written before the record is ordered, and so has no number. Two replicas and
// an engine follow the metalog, each at its own pace. Once the call has returned, no strong read gives an erased
// record's data. Once its wait has ended, no disk has that data. No other record ever loses its data.
//
// Each WITHOUT_ macro drops one rule.

#define RECORDS 2
#define bit_of(record) (1 << record)

// The agreed history. Sets of records are masks.
byte begun, ordered;
byte count;          // Of attempts.
byte open;           // The attempts whose records the home's primary may yet write,
byte written;        // and those that it has written, and that aren't ordered yet.
byte erasures;
byte covered[2];     // By so many erasures, as replicas tell from the boundary and the spared records.
byte erased;         // What was ordered when the call began.
byte before;         // The attempts before the boundary.
bool dated, bounded, searched;
bool called, forgotten, waited;

// The replicas. `data` is what has its bytes there, and `flagged` what is marked as a tombstone.
byte known[2], swept[2];
byte has[2], data[2], flagged[2];
byte old_has, old_data, old_flagged, old_swept;  // A copy of the first one's disk.
bool copied, rolled_back;

// What the second sends the first: a batch, or the block with a record's data, for a repair.
byte sent, sent_data, sent_known;
bool sent_block;

// The engine.
byte engine_known, cache;
byte reply;

// What a node that has applied so many erasures can still find in its state.
#define listed(applied) (forgotten -> 0 : covered[applied])

#ifdef WITHOUT_REDACTING_ARRIVALS
#define filter(r) 0
#else
#define filter(r) listed(known[r])
#endif

#ifdef WITHOUT_FILTERING_READS
#define hidden(r) flagged[r]
#else
#define hidden(r) (flagged[r] | listed(known[r]))
#endif

#ifdef WITHOUT_AWAITING_NUMBERS
#define may_search true
#else
#define may_search ((written & before) == 0)
#endif

#ifdef WITHOUT_SPARING
#define spared 0
#else
#define spared (ordered & ~erased)
#endif

#ifdef WITHOUT_REPAIRS_FROM_THE_PAST
#define may_repair true
#else
#define may_repair (known[0] >= sent_known)
#endif

inline store(r, records, with_data) {
  data[r] = data[r] | (with_data & ~has[r] & ~filter(r));
  flagged[r] = flagged[r] | (records & ~has[r] & (~with_data | filter(r)));
  has[r] = has[r] | records
}

inline replica(r) {
  if
  :: known[r] < erasures -> known[r]++
  :: swept[r] < known[r] ->
    flagged[r] = flagged[r] | (has[r] & listed(known[r]));
    data[r] = data[r] & ~listed(known[r]);
    swept[r] = known[r]
  // A link comes from its primary, however late, but not after the erasure has been forgotten.
  :: !forgotten && (begun & ~has[r]) != 0 -> store(r, begun, begun)
  // An answer to the engine, which may be late too.
  :: reply == 0 && (has[r] & ordered & ~hidden(r)) != 0 ->
    reply = has[r] & ordered & ~hidden(r);
    assert((reply & ~data[r]) == 0)
  fi
}

active proctype cluster() {
end:
  do
  :: atomic { count < RECORDS -> begun = begun | bit_of(count); open = open | bit_of(count); count++ }
  :: atomic { open != 0 -> written = written | open; open = 0 }
  :: atomic { written != 0 -> ordered = ordered | written; written = 0 }
  :: atomic { (open | written) != 0 -> open = 0; written = 0 }  // The epoch ends.
  // The call, with any delay between its steps.
  :: atomic { !dated -> dated = true; erased = ordered }
  :: atomic { dated && !bounded -> bounded = true; before = begun;
#ifndef WITHOUT_DROPPING_ATTEMPTS
       open = 0
#endif
     }
  :: atomic { bounded && !searched && may_search -> searched = true; covered[1] = before & ~spared }
  :: atomic { searched && !called -> called = true; erasures = 1 }

  :: atomic { replica(0) }
  :: atomic { replica(1) }
  :: atomic { sent == 0 && has[1] != 0 && !forgotten ->
       sent = has[1]; sent_data = data[1]; sent_known = known[1];
       if :: sent_block = true :: sent_block = false fi }
  :: atomic { sent != 0 && !sent_block -> store(0, sent, sent_data); sent = 0; sent_data = 0; sent_known = 0 }
  :: atomic { sent != 0 && sent_block && may_repair ->
       data[0] = (data[0] & ~sent) | (has[0] & sent_data & ~filter(0));
       sent = 0; sent_data = 0; sent_known = 0 }

  :: atomic { called && swept[0] == erasures && swept[1] == erasures && !rolled_back -> waited = true }
  // The metalog forgets only after thousands of later erasures, which no message outlives.
  :: atomic { waited && swept[0] == erasures && swept[1] == erasures && engine_known == erasures &&
              sent == 0 && reply == 0 -> forgotten = true }
  :: atomic { !copied -> copied = true;
       old_has = has[0]; old_data = data[0]; old_flagged = flagged[0]; old_swept = swept[0] }
  // A boot learns the whole metalog before it serves.
  :: atomic { copied && !rolled_back -> rolled_back = true;
       has[0] = old_has; data[0] = old_data; flagged[0] = old_flagged; swept[0] = old_swept;
       known[0] = erasures;
#ifndef WITHOUT_DISCARDING_OLD_DISKS
       if
       :: forgotten && swept[0] < erasures -> has[0] = 0; data[0] = 0; flagged[0] = 0
       :: else
       fi
#endif
     }

  :: atomic { engine_known < erasures -> engine_known++;
#ifndef WITHOUT_CLEARING_THE_CACHE
       cache = 0
#endif
     }
  :: atomic { reply != 0 ->
#ifdef WITHOUT_CHECKING_ANSWERS
       cache = reply;
#else
       cache = ((reply & listed(engine_known)) == 0 -> reply : cache);
#endif
       reply = 0 }

  // A strong read has passed its barrier.
  :: atomic { called && engine_known == erasures -> assert((cache & erased) == 0) }
  // An old disk has the bytes until it is swept again.
  :: atomic { waited && swept[0] == erasures -> assert(((data[0] | data[1]) & erased) == 0) }
  :: atomic { assert((covered[erasures] & ordered & ~erased) == 0) }
  od
}
