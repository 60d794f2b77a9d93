// Links whose outcomes come from the metalog. docs/protocol/shards.md has the rules.
//
// One home shard makes two attempts, each with a link in one other shard. Reports and answers may be lost or
// late, a link may arrive twice, and either shard may get a new epoch. Any node may stop for any time. The
// replicas of the links' shard must answer reads exactly. Once nothing more fails, every link must be closed,
// and the metalog's state must keep nothing.
//
// Each WITHOUT_ macro drops one rule.

#define ATTEMPTS 2
#ifndef LINKS
#define LINKS 2
#endif
#define NONE 99
#define PRIMARY 0
#define FOLLOWER 1

mtype = { LINKING, WRITTEN, GIVEN_UP };

// The metalog's state. It has the completions of the listed records in (closed, tail]. A cut gives all its
// records one number, since no read ends inside a cut.
typedef Summary { byte tail; byte ordered; byte closed; bool home_failed };
Summary tip;
byte truth[ATTEMPTS];  // The record's number, or zero.
bool listed[ATTEMPTS];

// The home shard. Its log has the attempts' records.
mtype attempts[ATTEMPTS];
byte home_log[ATTEMPTS], home_length, home_ordered;
byte report_from, report_to;  // The newest report to reach the leader lists the records in this range.
bool told_ended[ATTEMPTS];    // An answer that is on its way,
byte told_latest;             // and its bound on those attempts' numbers.

// The links' shard. An outcome's `seq` is zero if the attempt was given up.
typedef Entry { bool is_outcome; byte attempt; byte link; byte seq; byte tail_before };
Entry entries[2 * LINKS];
byte written, links;
bool failed_over, restarted;

// A replica applies the metalog only in its turns. The primary then settles all that is ordered, and the follower may not.
typedef Replica { byte settled; byte known_through; byte number[2 * LINKS] };
Replica replicas[2];
bool knows_of_failure;  // The primary does, of the home's.

hidden byte i, j, a, round, found, place, count, through;

// These leave their result in `place` or `found`.
inline find_outcome(of_link, end) {
  place = NONE;
  for (j : 0 .. end - 1) {
    if :: entries[j].is_outcome && entries[j].link == of_link -> place = j :: else fi
  }
}

// The attempt's first link below `end` that has no outcome below `outcomes_end`.
inline find_link(of_attempt, end, outcomes_end) {
  found = NONE;
  for (i : 0 .. end - 1) {
    find_outcome(i, outcomes_end);
    if :: found == NONE && !entries[i].is_outcome && entries[i].attempt == of_attempt && place == NONE -> found = i :: else fi
  }
}

inline add_link(which) {
  // A repeat gets the claim of the open link. One that comes after that is closed is written again.
  find_link(which, written, replicas[PRIMARY].settled);
  if :: found == NONE && links < LINKS -> entries[written].attempt = which; written++; links++ :: else fi
}

inline write_record(which) {
  find_link(which, tip.ordered, 0);
  if :: found != NONE -> attempts[which] = WRITTEN; home_log[home_length] = which; home_length++ :: else fi
}

inline send_report(known_ordered) {
#ifdef WITHOUT_WHOLE_REPORTS
  report_from = report_to;
#else
  report_from = known_ordered;
#endif
  report_to = home_length
}

inline cut_home() {
  tip.tail++;
  for (i : home_ordered .. report_to - 1) {
    truth[home_log[i]] = tip.tail;
    listed[home_log[i]] = i >= report_from
  }
  home_ordered = report_to
}

// The entries that aren't ordered die, and so do all attempts.
inline end_home_epoch() {
  tip.home_failed = true;
  home_length = home_ordered;
  report_from = 0;
  report_to = 0;
  for (i : 0 .. ATTEMPTS - 1) { attempts[i] = GIVEN_UP }
}

inline tell_ended() {
  told_latest = tip.tail;
  for (i : 0 .. ATTEMPTS - 1) {
#ifdef WITHOUT_PENDING_RECORDS
    told_ended[i] = attempts[i] == GIVEN_UP || attempts[i] == WRITTEN
#else
    told_ended[i] = attempts[i] == GIVEN_UP || truth[i] != 0
#endif
  }
}

inline cut_links() {
  for (i : tip.ordered .. written - 1) { entries[i].tail_before = tip.tail }
  tip.ordered = written
}

#define is_complete(r) (replicas[r].settled == tip.ordered)
#ifdef WITHOUT_CATCHING_UP
#define may_learn(r) true
#else
#define may_learn(r) (is_complete(r) || replicas[r].known_through >= tip.closed)
#endif

// A replica's turn. It ends with a read at the newest point that it vouches for.
inline learn_and_read(r) {
  if :: r == PRIMARY -> replicas[r].settled = tip.ordered; knows_of_failure = tip.home_failed :: else fi;
#ifdef WITHOUT_HAVING_THE_LINKS
  through = tip.tail;
#else
  // Records of its own, which the model leaves out, may show it this much.
  through = (is_complete(r) -> tip.tail : entries[replicas[r].settled].tail_before);
#endif
  if
  :: may_learn(r) ->
    for (a : 0 .. ATTEMPTS - 1) {
      find_link(a, replicas[r].settled, replicas[r].settled);
      if
      :: found != NONE && listed[a] && truth[a] > tip.closed && truth[a] > replicas[r].known_through && truth[a] <= through ->
        replicas[r].number[found] = truth[a]
      :: else
      fi
    }
    replicas[r].known_through = through
  :: else
  fi;
  for (a : 0 .. ATTEMPTS - 1) {
    count = 0;
    for (i : 0 .. replicas[r].settled - 1) {
      find_outcome(i, replicas[r].settled);
      found = (place == NONE -> replicas[r].number[i] : entries[place].seq);
      if :: !entries[i].is_outcome && entries[i].attempt == a && found != 0 -> assert(found == truth[a]); count++ :: else fi
    }
    assert(count > 0 || truth[a] == 0 || truth[a] > replicas[r].known_through)
  }
}

// The leader takes it from any replica.
inline report_closed(r) {
  through = replicas[r].known_through;
#ifndef WITHOUT_OPEN_LINKS
  for (i : 0 .. replicas[r].settled - 1) {
    find_outcome(i, replicas[r].settled);
    if :: place == NONE && replicas[r].number[i] != 0 && replicas[r].number[i] <= through -> through = replicas[r].number[i] - 1 :: else fi
  }
#endif
  if :: through > tip.closed -> tip.closed = through :: else fi
}

// A checkpoint has the open links, but not what was known of them.
inline forget(r) {
  for (i : 0 .. 2 * LINKS - 1) { replicas[r].number[i] = 0 }
#ifndef WITHOUT_DOUBT_AFTER_A_RESTART
  replicas[r].known_through = 0
#endif
}

#ifdef WITHOUT_LATEST
#define is_past_latest true
#else
#define is_past_latest (told_latest <= replicas[PRIMARY].known_through)
#endif
#ifdef WITHOUT_THE_EPOCHS_END
#define has_ended(which) (told_ended[which] && is_past_latest)
#else
#define has_ended(which) (told_ended[which] && is_past_latest || knows_of_failure)
#endif

inline log_outcome(which) {
  find_link(which, written, written);
  if
  :: found != NONE && (replicas[PRIMARY].number[found] != 0 || has_ended(which)) ->
    entries[written].is_outcome = true;
    entries[written].link = found;
    entries[written].seq = replicas[PRIMARY].number[found];
    written++
  :: else
  fi
}

// The new primary has just started.
inline end_links_epoch() {
  failed_over = true;
  for (i : tip.ordered .. written - 1) {
    links = links - !entries[i].is_outcome;
    entries[i].is_outcome = false;
    entries[i].attempt = 0;
    entries[i].link = 0;
    entries[i].seq = 0
  }
  written = tip.ordered;
  forget(PRIMARY);
  learn_and_read(PRIMARY)
}

// All runs to its end, with no more failures.
inline come_to_rest() {
  for (i : 0 .. ATTEMPTS - 1) {
    if :: attempts[i] != WRITTEN -> attempts[i] = GIVEN_UP :: else fi
  }
  if :: home_ordered < home_length -> send_report(home_ordered); cut_home() :: else fi;
  if :: !tip.home_failed -> tell_ended() :: else fi;
  for (round : 1 .. 3) {
    cut_links();
    learn_and_read(PRIMARY);
    log_outcome(0);
    log_outcome(1);
    report_closed(PRIMARY)
  }
  assert(tip.closed == tip.tail);
  for (a : 0 .. ATTEMPTS - 1) {
    find_link(a, written, tip.ordered);
    assert(found == NONE)
  }
}

#define step(guard, action) :: d_step { guard -> action; skip }

#define steps_of(which) \
  step(attempts[which] == 0 && (which == 0 || attempts[0] != 0), attempts[which] = LINKING) \
  step(attempts[which] == LINKING, write_record(which)) \
  step(attempts[which] == LINKING, attempts[which] = GIVEN_UP) \
  step(attempts[which] != 0, add_link(which)) \
  step(written > 0, log_outcome(which))

active proctype cluster() {
  do
  steps_of(0)
  steps_of(1)
  step(report_to < home_length, send_report(home_ordered))
  step(report_to < home_length, send_report(0))  // From a replica that lags the metalog.
  step(home_ordered < report_to, cut_home())
  step(!tip.home_failed, end_home_epoch())
  step(!tip.home_failed, tell_ended())
  step(tip.ordered < written, cut_links())
  step(!failed_over && tip.ordered < written, end_links_epoch())
  step(true, learn_and_read(PRIMARY))
  step(true, learn_and_read(FOLLOWER))
  step(true, report_closed(PRIMARY))
  step(true, report_closed(FOLLOWER))
  step(replicas[FOLLOWER].settled < tip.ordered, replicas[FOLLOWER].settled++; learn_and_read(FOLLOWER))
  step(!restarted, restarted = true; forget(FOLLOWER); learn_and_read(FOLLOWER))
  :: d_step { come_to_rest(); skip }; skip; break
  od
}
