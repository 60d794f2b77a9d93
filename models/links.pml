// One link, whose home deletes the record and drops its kept outcome. docs/protocol/shards.md has the rules.
//
// The metalog and the two shards' logs are one agreed history. Replicas hear of its entries, and settle them
// later. Any of them may stop for any time, and answers may be late. A replica of the link's shard must never
// take a wrong outcome.
//
// Each WITHOUT_ macro drops one rule.

#define NEVER 99
#define OTHERS 1  // Records that have no link.

mtype = { NUMBERED, GIVEN_UP };

// The agreed history. An entry's index stands for its record's number too.
byte length, others;
byte link_at = NEVER, decided_at = NEVER, outcome_at = NEVER;
mtype truth;

// A replica of the link's shard. Another logs the outcome.
byte applied, settled, not_through;
mtype outcome;
#define is_open (link_at <= settled && settled < outcome_at)

// A replica of the home shard, and its checkpoint.
typedef Home { byte settled; bool kept; byte dropped_through; byte closed_by };
Home home, saved;
byte base;  // It has deleted its log up to here.

// The newest message of each kind.
bool closed_sent;
byte closed_through, closed_index;
mtype told_outcome;
byte told_not_through, told_dropped_through, told_closed_by;

inline copy(to, from) {
  to.settled = from.settled;
  to.kept = from.kept;
  to.dropped_through = from.dropped_through;
  to.closed_by = from.closed_by
}

#ifdef WITHOUT_CLOSED_BY
#define has_heard true
#else
#define has_heard (applied >= told_closed_by)
#endif

#ifdef WITHOUT_CATCHING_UP
#define is_complete true
#else
#define is_complete (settled == applied)
#endif

#define trusts (told_outcome == NUMBERED || told_dropped_through <= not_through || has_heard && is_complete)

active proctype history() {
end:
  do
  :: atomic { others < OTHERS -> others++; length++ }
  :: atomic { link_at == NEVER -> length++; link_at = length }
  // The record is ordered after its link, or else its epoch ends.
  :: atomic { link_at != NEVER && decided_at == NEVER ->
       length++;
       decided_at = length;
       if :: truth = NUMBERED :: truth = GIVEN_UP fi }
  :: atomic { outcome_at == NEVER && decided_at != NEVER -> length++; outcome_at = length }
  od
}

active proctype link() {
end:
  do
  :: atomic { applied < length -> applied++ }
  :: atomic { settled < applied -> settled++ }
  // Another replica, which lags, takes its place.
  :: atomic { applied = 0; settled = 0; not_through = 0; outcome = 0 }
  :: atomic { is_open && outcome == 0 && told_not_through != 0 && trusts ->
       outcome = told_outcome;
       assert(told_outcome == 0 || told_outcome == truth);
       assert(told_outcome != 0 || truth != NUMBERED || decided_at > told_not_through);
       not_through = (told_outcome == 0 && told_not_through > not_through -> told_not_through : not_through) }
  :: atomic { !closed_sent ->
       closed_sent = true;
       closed_index = applied;
#ifdef WITHOUT_OWN_LOG
       closed_through = applied;
#else
       closed_through = settled;
#endif
#ifndef WITHOUT_OPEN_LINKS
       if
       :: is_open && outcome == NUMBERED && decided_at <= closed_through -> closed_through = decided_at - 1
       :: is_open && outcome == 0 && not_through < closed_through -> closed_through = not_through
       :: else
       fi
#endif
     }
  od
}

active proctype home_replica() {
end:
  do
  :: atomic { home.settled < length ->
       home.settled++;
       home.kept = home.kept || home.settled == decided_at && truth == NUMBERED }
  :: atomic { closed_sent ->
       if
       :: home.kept && decided_at <= closed_through ->
         home.kept = false;
         home.dropped_through = decided_at;
         home.closed_by = closed_index
       :: true
       fi;
       closed_sent = false;
       closed_through = 0;
       closed_index = 0 }
  :: atomic { home.settled > 0 ->
       told_outcome = (home.kept -> NUMBERED : (home.settled >= decided_at -> GIVEN_UP : 0));
       told_not_through = home.settled;
       told_dropped_through = home.dropped_through;
       told_closed_by = home.closed_by }
  // A checkpoint, and a trim that waits for no other shard.
  :: atomic { copy(saved, home);
       base = saved.settled;
#ifdef WITHOUT_SAVED_FATES
       saved.kept = false;
#endif
     }
  // A power loss.
  :: atomic { copy(home, saved) }
  // A new replica takes this one's place, and copies it from its base.
  :: atomic { home.settled = base;
       home.kept = home.kept && decided_at <= base;
#ifdef WITHOUT_COPIED_FATES
       home.kept = false;
#endif
       copy(saved, home) }
  od
}
