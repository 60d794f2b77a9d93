// The erasing of one tag, as a shard with its links sees it. docs/protocol/erasing.md has the rules.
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
byte open;           // The attempts of the home shard's present epoch that may yet be ordered.
byte erasures;
byte covered[3];     // By the first so many erasures, as replicas tell from the attempts' epochs.
byte erased;         // What was ordered before the call took effect.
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

#ifdef WITHOUT_DATED_COMMANDS
#define may_erase (erasures < 2)
#else
#define may_erase (erasures < 1)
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
  :: atomic { open != 0 -> ordered = ordered | open; open = 0 }
  // An attempt of the call. A later one must not take what was appended after the first.
  :: atomic { may_erase && !forgotten ->
       erasures++;
       covered[erasures] = begun;
#ifndef WITHOUT_A_NEW_EPOCH
       open = 0;
#endif
       erased = (called -> erased : ordered);
       called = true }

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

  // A strong read has fenced.
  :: atomic { engine_known == erasures -> assert((cache & erased) == 0) }
  // An old disk has the bytes until it is swept again.
  :: atomic { waited && swept[0] == erasures -> assert(((data[0] | data[1]) & erased) == 0) }
  :: atomic { assert((covered[erasures] & ordered & ~erased) == 0) }
  od
}
