/* Three sequencers, and a second process that runs under the name of the last: elections, admissions and barriers.
 * models/check runs it, and again with each rule left out (-DWITHOUT_...), which must then fail.
 *
 * Messages are as in sequencers.pml, and one that is sent to the shared name reaches either process. Nobody
 * reboots and nobody halts, so each twin may displace the other again and again. */

#define N 4
#define FIRST_TWIN 2
#define SECOND_TWIN 3
#ifndef TERMS
#define TERMS 3
#endif
#ifndef ENTRIES /* At most 4. */
#define ENTRIES 3
#endif

#define BIT(i) (1 << (i))
#define HAS(set, i) (((set) >> (i)) & 1)
/* An entry is its term, and the twin that the log names from there on. Entry 0 is committed already. */
#define ENTRY(term, twin) (4 * (term) + (twin))
#define TERM_AT(i, index) (node[i].log[index] / 4)
#define TWIN_AT(i, index) (node[i].log[index] % 4)
#define NAMED(i) TWIN_AT(i, node[i].last)
/* The named twin, if the entry that first named it is committed. Otherwise nobody. */
#define SETTLED(i, index) ((index) > node[i].last || TWIN_AT(i, index) == TWIN_AT(i, (index) - 1) || \
                           ((index) <= chosen_last && chosen[index] == node[i].log[index]))
#ifdef WITHOUT_COMMITTED_NAMES
#define ADMITTED(i) NAMED(i)
#else
#define ADMITTED(i) (SETTLED(i, 1) && SETTLED(i, 2) && SETTLED(i, 3) && SETTLED(i, 4) -> NAMED(i) : N)
#endif
#define IS_TWIN(i) ((i) >= FIRST_TWIN)
/* How many names a set of processes has: with either twin, or only with the given one. */
#define NAMES(set) (HAS(set, 0) + HAS(set, 1) + (HAS(set, FIRST_TWIN) | HAS(set, SECOND_TWIN)))
#define NAMES_WITH(set, twin) (HAS(set, 0) + HAS(set, 1) + HAS(set, twin))

mtype = { follower, candidate, leader };

typedef Node {
  mtype role = follower;
  byte term = 1;
  bool voted = true;
  bool voter = true;
  byte last;
  byte log[5] = FIRST_TWIN;
  /* A candidate's. */
  byte voters_for;
  byte all_for;
  /* A leader's. */
  byte commit;
  bool awaits_all; /* It was elected by all, and hasn't committed yet. */
  byte acked[N]
}

Node node[N];
byte chosen[5]; /* What has ever been committed. */
byte chosen_last;
byte led = 2; /* The terms that have had a leader. */

hidden byte k;
hidden byte count;
hidden byte twin;

inline stand_down(i) {
  node[i].role = follower;
  node[i].voters_for = 0; node[i].all_for = 0; node[i].commit = 0; node[i].awaits_all = false;
  node[i].acked[0] = 0; node[i].acked[1] = 0; node[i].acked[2] = 0; node[i].acked[3] = 0
}

inline enter_term(i, t) {
  if
  :: node[i].term < t -> node[i].term = t; node[i].voted = false; stand_down(i)
  :: else
  fi
}

inline append(i, named) {
  twin = named;
  node[i].last++;
  node[i].log[node[i].last] = ENTRY(node[i].term, twin);
  node[i].acked[i] = node[i].last
}

inline campaign(i) {
  k = node[i].term + 1;
  enter_term(i, k);
  node[i].role = candidate;
  node[i].voted = true;
  node[i].voters_for = (node[i].voter -> BIT(i) : 0);
  node[i].all_for = BIT(i)
}

#define LAST_TERM(i) TERM_AT(i, node[i].last)
#define UP_TO_DATE(i, j) \
  (LAST_TERM(i) > LAST_TERM(j) || (LAST_TERM(i) == LAST_TERM(j) && node[i].last >= node[j].last))

inline vote(j, i) {
  count = node[i].term;
  enter_term(j, count);
  if
  :: !node[j].voted && UP_TO_DATE(i, j) ->
    node[j].voted = true;
    node[i].voters_for = node[i].voters_for | (node[j].voter -> BIT(j) : 0);
    node[i].all_for = node[i].all_for | BIT(j)
  :: else
  fi
}

#ifdef WITHOUT_NAMED_VOTES
#define WON_BY_VOTERS(i) (HAS(node[i].voters_for, i) && NAMES(node[i].voters_for) >= 2)
#else
#define WON_BY_VOTERS(i) (HAS(node[i].voters_for, i) && (!IS_TWIN(i) || ADMITTED(i) == i) && \
                          NAMES_WITH(node[i].voters_for, ADMITTED(i)) >= 2)
#endif

inline take_office(i, named, by_all) {
  assert(!HAS(led, node[i].term));
  led = led | BIT(node[i].term);
  stand_down(i);
  node[i].role = leader;
  node[i].awaits_all = by_all;
  append(i, named)
}

/* The leader i brings j up to its own first `length` entries. */
inline replicate(i, j, length) {
  count = node[i].term;
  enter_term(j, count);
  stand_down(j);
  count = length;
  for (k : 1 .. count) {
    if
    :: k > node[j].last || node[j].log[k] != node[i].log[k] ->
      do
      :: node[j].last > k -> node[j].log[node[j].last] = FIRST_TWIN; node[j].last--
      :: else -> break
      od;
      node[j].last = k; node[j].log[k] = node[i].log[k]
    :: else
    fi;
    node[j].voter = node[j].voter || (TWIN_AT(i, k) == j && k <= node[i].commit)
  }
  node[i].acked[j] = (node[j].voter || node[i].awaits_all -> count : node[i].acked[j])
}

#define HOLDERS(i, index) ((node[i].acked[0] >= index) | (node[i].acked[1] >= index) << 1 | \
                           (node[i].acked[2] >= index) << 2 | (node[i].acked[3] >= index) << 3)
#ifdef WITHOUT_NAMED_ACKS
#define COPIES(i, index) NAMES(HOLDERS(i, index))
#else
#define COPIES(i, index) NAMES_WITH(HOLDERS(i, index), (node[i].awaits_all -> NAMED(i) : ADMITTED(i)))
#endif
#ifdef WITHOUT_COMMIT_BY_ALL
#define QUORUM(i) 2
#else
#define QUORUM(i) (2 + node[i].awaits_all)
#endif
#define MAY_COMMIT(i, index) (node[i].role == leader && index > node[i].commit && \
                              TERM_AT(i, index) == node[i].term && COPIES(i, index) >= QUORUM(i))

inline commit_to(i, index) {
  count = index;
  node[i].commit = count;
  node[i].voter = true; node[i].awaits_all = false;
  for (k : 1 .. count) {
    assert(k > chosen_last || chosen[k] == node[i].log[k]); /* No committed entry is ever replaced. */
    chosen[k] = node[i].log[k]
  }
  chosen_last = (count > chosen_last -> count : chosen_last)
}

/* Terms only rise, so of all the barriers that a read could get, the oldest is the one whose replies come at once. */
#define AGREES(i, j) (node[j].voter && node[j].term <= node[i].term)
#define AGREEING(i) (AGREES(i, 0) | AGREES(i, 1) << 1 | AGREES(i, 2) << 2 | AGREES(i, 3) << 3)
#ifdef WITHOUT_NAMED_BARRIER_REPLIES
#define BARRIERS(i) (NAMES(AGREEING(i)) >= 2)
#else
#define BARRIERS(i) (NAMES_WITH(AGREEING(i), ADMITTED(i)) >= 2)
#endif

#define HAS_ROOM(i) (node[i].last < ENTRIES)
#define REACHES(i, j) (node[j].term <= node[i].term && !(IS_TWIN(i) && IS_TWIN(j)))
#define WITH_PEER(i, j) \
  :: d_step { node[i].role == candidate && REACHES(i, j) -> vote(j, i) } \
  :: d_step { node[i].role == leader && REACHES(i, j) -> replicate(i, j, node[i].last) } \
  :: d_step { node[i].role == leader && REACHES(i, j) && node[i].acked[j] < node[i].last - 1 -> \
              replicate(i, j, node[i].last - 1) }
#define WON_BY_ALL(i, named) \
  (node[i].role == candidate && !WON_BY_VOTERS(i) && NAMES_WITH(node[i].all_for, named) == 3 && HAS_ROOM(i))

inline steps_of(i, a, b, c) {
  if
  WITH_PEER(i, a)
  WITH_PEER(i, b)
  WITH_PEER(i, c)
  :: d_step { node[i].term < TERMS -> campaign(i) }
  :: d_step { node[i].role == candidate && WON_BY_VOTERS(i) && HAS_ROOM(i) -> take_office(i, NAMED(i), false) }
  :: d_step { WON_BY_ALL(i, FIRST_TWIN) -> take_office(i, FIRST_TWIN, true) }
  :: d_step { WON_BY_ALL(i, SECOND_TWIN) -> take_office(i, SECOND_TWIN, true) }
  :: d_step { node[i].role == leader && HAS_ROOM(i) -> append(i, NAMED(i)) }
  /* It admits the other twin. */
  :: d_step { node[i].role == leader && HAS_ROOM(i) && !IS_TWIN(i) && !node[i].awaits_all ->
              append(i, FIRST_TWIN + SECOND_TWIN - NAMED(i)) }
  :: d_step { MAY_COMMIT(i, node[i].last) -> commit_to(i, node[i].last) }
  :: d_step { node[i].last > 1 && MAY_COMMIT(i, node[i].last - 1) -> commit_to(i, node[i].last - 1) }
  :: d_step { node[i].role == leader && node[i].commit > 0 && BARRIERS(i) -> assert(node[i].commit >= chosen_last) }
  fi
}

active proctype cluster() {
  d_step { node[SECOND_TWIN].voter = false; node[0].role = leader; append(0, FIRST_TWIN) }
end:
  do
  :: steps_of(0, 1, 2, 3)
  :: steps_of(1, 0, 2, 3)
  :: steps_of(2, 0, 1, 3)
  :: steps_of(3, 0, 1, 2)
  od
}
