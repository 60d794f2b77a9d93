// Links whose outcomes come from the metalog. This is a design that isn't built yet, and
// journal/outcomes-in-the-metalog.md has its rules.
//
// One home shard makes two attempts, each with a link in one other shard. Reports may be lost or late, a link
// may arrive twice, and either shard may get a new epoch. Any node may stop for any time. A replica of the
// links' shard hears nothing from the home, and must still answer reads exactly. When all has come to rest,
// every link must be closed and the metalog's state must keep nothing.
//
// Each WITHOUT_ macro drops one rule.

#define ATTEMPTS 2
#ifndef LINKS
#define LINKS 2
#endif
#define NONE 99

mtype = { LINKING, WRITTEN, GIVEN_UP, RECORD, FLOOR, LINK, OUTCOME };

// The metalog's state. It keeps the completions from `closed` up to `completed`. A cut gives all its records
// one number, since no read ends inside a cut.
typedef Summary { byte ordered; byte closed; byte completed; byte floor };
Summary tip;
byte tail;
typedef Completion { byte attempt; byte seq };
Completion completions[2 * ATTEMPTS];

// The home shard.
mtype attempts[ATTEMPTS];
typedef HomeEntry { mtype kind; byte value };
HomeEntry home_log[2 * ATTEMPTS];
byte home_length, home_ordered, logged_floor;
bool home_will_fail;
byte truth[ATTEMPTS];  // The record's number, or zero.
// The newest report to reach the leader. It lists the linked records in this range.
byte report_from, report_to;
#define has_ended(a) (attempts[a] == WRITTEN || attempts[a] == GIVEN_UP)
#define floor_now (has_ended(0) -> (has_ended(1) -> 2 : 1) : 0)

// The links' shard. An outcome's `seq` is zero if the attempt was given up.
typedef Entry { mtype kind; byte attempt; byte link; byte seq };
Entry entries[2 * LINKS];
byte written, links;
bool failed_over;
Summary primary;  // The state that its primary has applied.
#define primary_lags \
  (primary.ordered != tip.ordered || primary.completed != tip.completed || primary.floor != tip.floor)

// One of its replicas, which answers reads. It changes nothing, so one that lags the metalog acts as this one did
// earlier. Its log may lag its state, and it may take no turn between cuts, as after a snapshot.
byte settled, complete_through;
byte known[2 * LINKS];  // The numbers that it has taken from the state, by link.
bool restarted, turn_due;

hidden byte i, j, found, count, place;

// These leave their result in `place`, `found` or `count`.
inline find_outcome(of_link, end) {
  place = NONE;
  for (j : 0 .. end - 1) {
    if :: entries[j].kind == OUTCOME && entries[j].link == of_link -> place = j :: else fi
  }
}

// A link of the attempt that has no outcome below `outcomes_end`.
inline find_link(of_attempt, end, outcomes_end) {
  found = NONE;
  for (i : 0 .. end - 1) {
    find_outcome(i, outcomes_end);
    if :: entries[i].kind == LINK && entries[i].attempt == of_attempt && place == NONE -> found = i :: else fi
  }
}

inline find_completion(of_attempt, at) {
  place = NONE;
  for (j : at.closed .. at.completed - 1) {
    if :: completions[j].attempt == of_attempt -> place = j :: else fi
  }
}

inline count_numbered(end) {
  count = 0;
  for (j : 0 .. end - 1) {
    if :: entries[j].kind == OUTCOME && entries[j].seq != 0 -> count++ :: else fi
  }
}

inline log_outcome(of_link, number) {
  entries[written].kind = OUTCOME;
  entries[written].link = of_link;
  entries[written].seq = number;
  written++
}

inline log_at_home(entry_kind, entry_value) {
  home_log[home_length].kind = entry_kind;
  home_log[home_length].value = entry_value;
  home_length++
}

// What the primary may do next depends on searches, and a guard can't make them. So every step ends with this.
bool link_is_ordered[ATTEMPTS], may_add[ATTEMPTS], may_number[ATTEMPTS], may_give_up[ATTEMPTS];
hidden byte each;
inline review() {
  for (each : 0 .. ATTEMPTS - 1) {
    find_link(each, tip.ordered, 0);
    link_is_ordered[each] = found != NONE;
    // A repeat gets the claim of the open link. One that comes after that is closed is written again.
    find_link(each, written, primary.ordered);
    may_add[each] = attempts[each] != 0 && found == NONE && links < LINKS;
    find_link(each, written, written);
    find_completion(each, primary);
    count_numbered(written);
#ifdef WITHOUT_LOGGING_IN_ORDER
    may_number[each] = found != NONE && place != NONE;
#else
    may_number[each] = count < primary.completed && completions[count].attempt == each;
#endif
#ifdef WITHOUT_LOOKING_FIRST
    may_give_up[each] = found != NONE && each < primary.floor
#else
    may_give_up[each] = found != NONE && each < primary.floor && place == NONE
#endif
  }
}

inline cut_home() {
  tail++;
  turn_due = true;
#ifdef WITHOUT_SKIPPING_THE_ORDERED
  home_ordered = report_from;
#endif
  for (i : home_ordered .. report_to - 1) {
    if
    :: home_log[i].kind == RECORD ->
      if :: truth[home_log[i].value] == 0 -> truth[home_log[i].value] = tail :: else fi;
      if
      :: i >= report_from ->
        completions[tip.completed].attempt = home_log[i].value;
        completions[tip.completed].seq = tail;
        tip.completed++
      :: else
      fi
    :: else -> tip.floor = home_log[i].value
    fi
  }
#ifdef WITHOUT_LOGGING_THE_FLOOR
  tip.floor = floor_now;
#endif
  home_ordered = report_to
}

inline send_report(known_ordered) {
#ifdef WITHOUT_WHOLE_REPORTS
  report_from = report_to;
#else
  report_from = known_ordered;
#endif
  report_to = home_length
}

// The entries that aren't ordered die, and so do all attempts.
inline end_home_epoch() {
  home_will_fail = false;
  tip.floor = ATTEMPTS;
  logged_floor = ATTEMPTS;
  home_length = home_ordered;
  report_from = 0;
  report_to = 0;
  for (i : 0 .. ATTEMPTS - 1) { attempts[i] = GIVEN_UP }
}

inline cut_links() {
  turn_due = true;
  tip.ordered = written;
#ifndef WITHOUT_COUNTING_OUTCOMES
  count_numbered(written);
  tip.closed = count
#endif
#ifdef WITHOUT_AWAITING_THE_LOG
  ; tip.closed = primary.completed
#endif
}

inline apply() {
  primary.ordered = tip.ordered;
  primary.closed = tip.closed;
  primary.completed = tip.completed;
  primary.floor = tip.floor
}

inline end_links_epoch() {
  failed_over = true;
  for (i : tip.ordered .. written - 1) {
    links = links - (entries[i].kind == LINK);
    entries[i].kind = 0;
    entries[i].attempt = 0;
    entries[i].link = 0;
    entries[i].seq = 0
  }
  written = tip.ordered;
  apply()
}

inline add_link(a) {
  entries[written].kind = LINK;
  entries[written].attempt = a;
  written++;
  links++
}

inline log_number(a) {
  find_link(a, written, written);
  find_completion(a, primary);
  assert(found != NONE && place != NONE);
  log_outcome(found, completions[place].seq)
}

inline log_giving_up(a) {
  find_link(a, written, written);
  log_outcome(found, 0)
}

#ifdef WITHOUT_CATCHING_UP
#define is_complete true
#else
#define is_complete (settled == tip.ordered)
#endif

// The replica's turn. It ends with a read at the newest point that it vouches for.
inline learn_and_read() {
  turn_due = false;
  for (i : 0 .. settled - 1) {
    find_completion(entries[i].attempt, tip);
#ifdef WITHOUT_REMEMBERING
    known[i] = 0;
#endif
    if :: entries[i].kind == LINK && place != NONE -> known[i] = completions[place].seq :: else fi
  }
  if :: is_complete -> complete_through = tail :: else fi;
  for (each : 0 .. ATTEMPTS - 1) {
    count = 0;
    for (i : 0 .. settled - 1) {
      find_outcome(i, settled);
      found = (place == NONE -> known[i] : entries[place].seq);
      if
      :: entries[i].kind == LINK && entries[i].attempt == each && found != 0 ->
        assert(found == truth[each]);
        count++
      :: else
      fi
    }
    assert(count == 1 || count == 0 && (truth[each] == 0 || truth[each] > complete_through))
  }
}

// A checkpoint has the open links, but not what was known of them.
inline restart() {
  restarted = true;
  for (i : 0 .. 2 * LINKS - 1) { known[i] = 0 }
#ifndef WITHOUT_DOUBT_AFTER_A_RESTART
  complete_through = 0
#endif
}

#define step(guard, action) :: d_step { guard -> action; review(); skip }

#define steps_of(a) \
  step(attempts[a] == 0 && (a == 0 || attempts[0] != 0), attempts[a] = LINKING) \
  step(attempts[a] == LINKING && link_is_ordered[a], attempts[a] = WRITTEN; log_at_home(RECORD, a)) \
  step(attempts[a] == LINKING, attempts[a] = GIVEN_UP) \
  step(may_add[a], add_link(a)) \
  step(may_number[a], log_number(a)) \
  step(may_give_up[a], log_giving_up(a))

active proctype cluster() {
  if :: home_will_fail = true :: true fi;
  do
  steps_of(0)
  steps_of(1)
#ifndef WITHOUT_THE_FLOOR
  step(logged_floor < floor_now, logged_floor = floor_now; log_at_home(FLOOR, logged_floor))
#endif
  step(report_to < home_length, send_report(home_ordered))
  step(report_to < home_length, send_report(0))  // From a replica that lags the metalog.
  step(home_ordered < report_to, cut_home())
  step(home_will_fail, end_home_epoch())
  step(tip.ordered < written, cut_links())
  step(!failed_over && tip.ordered < written, end_links_epoch())
  step(primary_lags, apply())
  step(turn_due, learn_and_read())
  step(settled < tip.ordered, settled++; learn_and_read())
  step(!restarted && settled > 0, restart(); learn_and_read())
  :: else -> break
  od;
  atomic {
    assert(tip.closed == tip.completed && complete_through == tail);
    for (each : 0 .. ATTEMPTS - 1) {
      find_link(each, written, written);
      assert(found == NONE)
    }
  }
}
