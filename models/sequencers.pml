/* Three sequencers: elections, learners and barriers, with reboots and one disk that goes back in time.
 * models/check runs it, and again with each rule left out (-DWITHOUT_...), which must then fail.
 *
 * A request and its effect are one step, taken at any time or never. A reply is a note at the asker, which
 * acts on it at any later time, even after the sender has rebooted. So messages are lost and late.
 * An entry is its term: its index and its term name it. Boot IDs are left out. Instead a reboot erases the
 * node from every record that would have named its old boot. */

#define N 3
#define ALL 7
#ifndef TERMS
#define TERMS 3
#endif
#ifndef ENTRIES
#define ENTRIES 3
#endif
#ifndef REBOOTS
#define REBOOTS 1
#endif

#define BIT(i) (1 << (i))
#define HAS(set, i) (((set) >> (i)) & 1)
#define MAJORITY(set) (HAS(set, 0) + HAS(set, 1) + HAS(set, 2) >= 2)
/* Indexes count from 1. Entry 0 stands for a prefix that is committed already. */
#define SLOT(t, index) (((t) - 1) * ENTRIES + (index) - 1)
#define LAST_TERM(i) node[i].log[node[i].last]

mtype = { follower, candidate, leader };

typedef Node {
  mtype role = follower;
  byte term = 1;
  bool voted = true;
  bool voter = true;
  byte last;
  byte log[ENTRIES + 1];
  /* A candidate's. */
  byte pre_voters;  /* Still in the boot that they were in when the votes were asked for. */
  byte voters_for;
  byte all_for;
  /* A leader's. */
  byte commit;
  bool awaits_all;  /* It was elected by all, and hasn't committed yet. */
  byte electors;    /* Meanwhile, those who are still in the boot that voted. */
  byte acked[N]
}

Node node[N];
byte names[TERMS * ENTRIES]; /* Whose present boots each entry admits. */
byte chosen[ENTRIES + 1];    /* What has ever been committed. */
byte chosen_last;
byte led = 2; /* The terms that have had a leader. */
byte reboots;
bool disk_lost;
#ifdef WITHOUT_VOTE_ECHO
byte old_votes[N];
byte old_votes_term[N];
#endif

bool reading;
byte needed;        /* What was committed when the read began. */
byte reply_term[N]; /* Zero if there is no reply that counts. */
byte claim_term;    /* A leader's reply, */
byte claim_commit;  /* and its commit index. */

hidden byte k;
hidden byte count;
hidden byte same;
hidden byte copied;

inline stand_down(i) {
  node[i].role = follower;
  node[i].pre_voters = 0; node[i].voters_for = 0; node[i].all_for = 0;
  node[i].awaits_all = false; node[i].electors = 0;
  node[i].commit = 0; node[i].acked[0] = 0; node[i].acked[1] = 0; node[i].acked[2] = 0
}

inline enter_term(i, t) {
  if
  :: node[i].term < t -> node[i].term = t; node[i].voted = false; stand_down(i)
  :: else
  fi
}

inline append(i, admitted) {
  node[i].last++;
  node[i].log[node[i].last] = node[i].term;
  names[SLOT(node[i].term, node[i].last)] = admitted;
  node[i].acked[i] = node[i].last
}

inline truncate(i, length) {
  do
  :: node[i].last > length -> node[i].log[node[i].last] = 0; node[i].last--
  :: else -> break
  od
}

inline campaign(i) {
  k = node[i].term + 1;
  enter_term(i, k);
  node[i].role = candidate;
  node[i].voted = true;
  node[i].pre_voters = ALL;
  node[i].voters_for = (node[i].voter -> BIT(i) : 0);
  node[i].all_for = BIT(i);
#ifdef WITHOUT_VOTE_ECHO
  node[i].all_for = node[i].all_for | (old_votes_term[i] == node[i].term -> old_votes[i] : 0)
#endif
}

#define UP_TO_DATE(i, j) \
  (LAST_TERM(i) > LAST_TERM(j) || (LAST_TERM(i) == LAST_TERM(j) && node[i].last >= node[j].last))

inline vote(j, i) {
  count = node[i].term;
  enter_term(j, count);
  if
  :: !node[j].voted && UP_TO_DATE(i, j) ->
    node[j].voted = true;
#ifdef WITHOUT_LEARNER_VOTE_RULE
    node[i].voters_for = node[i].voters_for | BIT(j);
#else
    node[i].voters_for = node[i].voters_for | (node[j].voter -> BIT(j) : 0);
#endif
    node[i].all_for = node[i].all_for | (node[i].pre_voters & BIT(j))
  :: else
  fi
}

#define WON_BY_VOTERS(i) (HAS(node[i].voters_for, i) && MAJORITY(node[i].voters_for))
#define WON(i) (node[i].all_for == ALL || WON_BY_VOTERS(i))

inline take_office(i) {
  assert(!HAS(led, node[i].term)); /* A term has one leader, so an index and a term do name an entry. */
  led = led | BIT(node[i].term);
  same = !WON_BY_VOTERS(i);
  k = (same -> node[i].pre_voters : 0);
  stand_down(i);
  node[i].role = leader;
  node[i].awaits_all = same;
  node[i].electors = k;
  append(i, k)
}

/* The leader i brings j up to its own first `length` entries. */
inline replicate(i, j, length) {
  copied = length;
  count = node[i].term;
  enter_term(j, count);
  stand_down(j);
  for (k : 1 .. copied) {
    if
    :: node[j].log[k] != node[i].log[k] ->
      truncate(j, k - 1); node[j].last = k; node[j].log[k] = node[i].log[k]
    :: else
    fi;
    if
    :: HAS(names[SLOT(node[i].log[k], k)], j) && k <= node[i].commit ->
      node[j].voter = true
    :: else
    fi
  }
#ifdef WITHOUT_LEARNER_ACK_RULE
  node[i].acked[j] = copied
#else
  node[i].acked[j] = (node[j].voter || HAS(node[i].electors, j) -> copied : node[i].acked[j])
#endif
}

#define ACKED(i, index) \
  ((node[i].acked[0] >= index) + (node[i].acked[1] >= index) + (node[i].acked[2] >= index) >= \
   2 + node[i].awaits_all)
#define MAY_COMMIT(i, index) \
  (node[i].role == leader && index > node[i].commit && node[i].log[index] == node[i].term && ACKED(i, index))

inline commit_to(i, index) {
  node[i].commit = index;
  node[i].voter = true; node[i].awaits_all = false; node[i].electors = 0;
  for (k : 1 .. index) {
    assert(k > chosen_last || chosen[k] == node[i].log[k]); /* No committed entry is ever replaced. */
    chosen[k] = node[i].log[k]
  }
  chosen_last = (index > chosen_last -> index : chosen_last)
}

inline reboot(i) {
  reboots++;
#ifdef WITHOUT_VOTE_ECHO
  old_votes[i] = node[i].all_for; old_votes_term[i] = (old_votes[i] -> node[i].term : 0);
#endif
  stand_down(i);
  node[i].voted = true; /* Only the term is stored. */
#ifndef WITHOUT_LEARNERS
  node[i].voter = false;
#endif
  for (k : 0 .. N - 1) {
    node[k].pre_voters = node[k].pre_voters & ~BIT(i); node[k].electors = node[k].electors & ~BIT(i)
  }
  for (k : 0 .. TERMS * ENTRIES - 1) { names[k] = names[k] & ~BIT(i) }; skip
}

/* Any shorter log and any earlier term that goes with it. */
inline lose_disk(i) {
  disk_lost = true;
  do
  :: node[i].last > 0 -> node[i].log[node[i].last] = 0; node[i].last--
  :: node[i].term > 1 && node[i].term > LAST_TERM(i) -> node[i].term--
  :: break
  od
}

inline answer_barrier(i) {
#ifdef WITHOUT_LEARNER_BARRIER_RULE
  reply_term[i] = node[i].term;
#else
  reply_term[i] = (node[i].voter -> node[i].term : reply_term[i]);
#endif
  if
#ifdef WITHOUT_COMMIT_IN_TERM
  :: node[i].role == leader ->
#else
  :: node[i].role == leader && node[i].commit > 0 ->
#endif
    claim_term = node[i].term; claim_commit = node[i].commit
  :: else
  fi
}

#ifdef WITHOUT_TERM_CHECK
#define AGREES(i) (reply_term[i] > 0)
#else
#define AGREES(i) (reply_term[i] > 0 && reply_term[i] <= claim_term)
#endif
#ifdef WITHOUT_FRESH_ROUND
#define MAY_ANSWER true
#else
#define MAY_ANSWER reading
#endif

#define WITH_PEER(i, j) \
  :: d_step { node[i].role == candidate && node[j].term <= node[i].term -> vote(j, i) } \
  :: d_step { node[i].role == leader && node[j].term <= node[i].term -> \
              count = node[i].last; replicate(i, j, count) } \
  :: d_step { node[i].role == leader && node[j].term <= node[i].term && node[i].acked[j] < node[i].last - 1 -> \
              count = node[i].last - 1; replicate(i, j, count) } \
  :: d_step { node[i].role == leader && !node[j].voter && node[i].last < ENTRIES -> append(i, BIT(j)) }

inline steps_of(i, a, b) {
  if
  WITH_PEER(i, a)
  WITH_PEER(i, b)
  :: d_step { node[i].term < TERMS -> campaign(i) }
  :: d_step { node[i].role == candidate && WON(i) && node[i].last < ENTRIES -> take_office(i) }
  :: d_step { node[i].role == leader && node[i].last < ENTRIES -> append(i, 0) }
  :: d_step { MAY_COMMIT(i, node[i].last) -> count = node[i].last; commit_to(i, count) }
  :: d_step { node[i].last > 1 && MAY_COMMIT(i, node[i].last - 1) -> count = node[i].last - 1; commit_to(i, count) }
  :: atomic { reboots < REBOOTS -> d_step { reboot(i) }; if :: !disk_lost -> lose_disk(i) :: skip fi }
#ifdef WITHOUT_HOLDING_THE_ENTRY
  /* It is told its admission's index by one leader, and the commit index by another. */
  :: d_step { !node[i].voter && chosen_last > 0 ->
              for (k : 0 .. TERMS * ENTRIES - 1) {
                node[i].voter = node[i].voter || (HAS(names[k], i) && k % ENTRIES < chosen_last)
              }; skip }
#endif
#ifdef BARRIERS
  :: d_step { MAY_ANSWER -> answer_barrier(i) }
#endif
  fi
}

active proctype cluster() {
  d_step { node[0].role = leader; append(0, 0) }
end:
  do
  :: steps_of(0, 1, 2)
  :: steps_of(1, 0, 2)
  :: steps_of(2, 0, 1)
#ifdef BARRIERS
  :: d_step { !reading && chosen_last > 0 -> reading = true; needed = chosen_last }
  /* A barrier covers all that was committed before its read began. */
  :: d_step { reading && claim_term > 0 && AGREES(0) + AGREES(1) + AGREES(2) >= 2 -> assert(claim_commit >= needed) }
#endif
  od
}
