/* The sequencers and their witnesses, with power cuts in which every sequencer may lose synced entries.
 * No cut that was committed and no command that was confirmed is ever replaced,
 * and the cluster can always go on while its faults are few.
 *
 * Entries form a tree, and a log is its last entry, as with the hash chain. Any entry may reach any witness
 * at any later time, so messages are lost, late and repeated. The sequencers are only what sequencers.pml
 * shows of them: a new leader has any log that is no older than what a majority has synced. A deposed leader
 * may run on. An election by all takes many steps. successors.pml adds changes of the sequencers.
 *
 * models/check also runs it without each rule. */

#ifndef ENTRIES
#define ENTRIES 3
#endif
#ifndef CUTS
#define CUTS 1 /* Of the power. */
#endif
#ifndef RETRACTS
#define RETRACTS 0
#endif
#ifndef VOTERS /* Without them only elections by all are left, and more of those fit. */
#define VOTERS 1
#endif
#ifndef WIPES
#define WIPES 0
#endif
#ifndef DEATHS /* An operator excuses the dead. */
#define DEATHS 0
#endif
#define ROOM (ENTRIES + 3)
#define ERA 8 /* Terms. */

/* A panel names sets of witnesses: bit 0 the first, and bit 1 the second. */
#if SHAPE == 1 /* One set of three, with f = 1. */
#define W 3
#define FIRST_SET 7
#define SECOND_SET 7
#elif SHAPE == 2 /* Two sets that share two nodes, as when a replica moves. */
#define W 4
#define FIRST_SET 7
#define SECOND_SET 14
#else /* Two sets that share none, with f = 0, which allows more entries. */
#define W 2
#define FIRST_SET 1
#define SECOND_SET 2
#endif
#define ENOUGH (W > 2 -> 2 : 1)
#ifndef PANEL
#define PANEL 1
#endif

#define BIT(i) (1 << (i))
#define HAS(set, i) (((set) >> (i)) & 1)
#define COUNT(s) (HAS(s, 0) + HAS(s, 1) + HAS(s, 2) + HAS(s, 3) + HAS(s, 4) + HAS(s, 5) + HAS(s, 6))
#define MEMBERS(p) ((HAS(p, 0) -> FIRST_SET : 0) | (HAS(p, 1) -> SECOND_SET : 0))
#define FILLS(nodes, set) (COUNT((nodes) & (set)) >= ENOUGH)
#define IN_ANY(p, nodes) ((HAS(p, 0) && FILLS(nodes, FIRST_SET)) || (HAS(p, 1) && FILLS(nodes, SECOND_SET)))
#define IN_EACH(p, nodes) ((!HAS(p, 0) || FILLS(nodes, FIRST_SET)) && (!HAS(p, 1) || FILLS(nodes, SECOND_SET)))
/* Where excuses leave too few, all the rest must do. */
#ifdef WITHOUT_ALL_THE_REST
#define IS_ALL_LEFT(nodes, set) FILLS((nodes) | excused, set)
#else
#define IS_ALL_LEFT(nodes, set) (((set) & ~(nodes) & ~excused) == 0)
#endif
#define IN_SET(nodes, all, set) (FILLS(nodes, set) || IS_ALL_LEFT(all, set))
#define IN_EACH_OR_ALL(p, nodes, all) \
  ((!HAS(p, 0) || IN_SET(nodes, all, FIRST_SET)) && (!HAS(p, 1) || IN_SET(nodes, all, SECOND_SET)))

/* The tree. Entry 0 is committed. */
byte entries;
byte chain[ROOM] = 1; /* The entry and all before it, as a set. IDs rise along a log. */
byte term_of[ROOM];
byte panel[ROOM] = PANEL; /* After this entry. */
byte guarded;             /* The cuts and changes of the panel. Other entries are commands. */
byte confirmed;           /* The commands that a client has been told are done. */
byte synced = 1;          /* Those that a majority has synced in their own term. */
byte witnessed_by[ROOM];  /* In their own term too, while their leader may still count on it. */

#define HOLDS(log, e) HAS(chain[log], e)
#define NEWER(a, b) (term_of[a] > term_of[b] || (term_of[a] == term_of[b] && COUNT(chain[a]) > COUNT(chain[b])))
#define NEWEST(set) ((set) >= 128 -> 7 : ((set) >= 64 -> 6 : ((set) >= 32 -> 5 : ((set) >= 16 -> 4 : \
                    ((set) >= 8 -> 3 : ((set) >= 4 -> 2 : ((set) >= 2 -> 1 : 0)))))))

/* Leader 0 is the newest, and 1 a deposed one. A log of zero means none, except before the first entry. */
bool leads[2];
byte log[2];
byte commit[2];
byte term;  /* The highest of any sequencer. */
byte floor; /* No leader has an older log. Without voters, it is the candidate's. */
bool has_voters = true;

byte kept[W];     /* A witness keeps the newest entry that it was sent, */
byte known_era[W]; /* and the highest era. */
byte blank;        /* Those whose disk was emptied, and who know it. */
byte wiped_at = 255;
byte dead;
byte excused;

/* The candidate of an election by all first hears the witnesses, and then raises their eras. */
bool is_hearing;
byte answered;
byte heard; /* Those of them that weren't blank. */
byte best;  /* The newest entry that they keep. */
byte era;   /* The highest that they know, and then the next. */
bool is_raising;
byte raised;

byte chosen; /* The newest entry that was ever committed, less the unconfirmed commands that all sequencers lost. */
byte power_cuts;
byte inquiries; /* There is one after each. */
bool beyond; /* Most sequencers have lost entries, at some time. */

hidden byte k, m, n, a, b, up, asked;

#define HIGHER(x, y) ((x) > (y) -> (x) : (y))
#define KNOWN_COMMIT(e) NEWEST(chain[e] & chain[chosen])
#define IS_ITS_OWN(i, e) (leads[i] && term_of[e] == term_of[log[i]] && HOLDS(log[i], e) && (e) > commit[i])

inline stand_down(i) {
  for (k : 1 .. entries) { if :: IS_ITS_OWN(i, k) -> witnessed_by[k] = 0; synced = synced & ~BIT(k) :: else fi }
  leads[i] = false; log[i] = 0; commit[i] = 0
}

/* Kind 0 is a command, 1 to 3 name a new panel, and 4 is a cut. */
inline append(i, its_term, kind) {
  entries++;
  chain[entries] = chain[log[i]] | BIT(entries);
  term_of[entries] = its_term;
  panel[entries] = (kind % 4 -> kind : panel[log[i]]);
#ifdef WITHOUT_WITNESSED_CHANGES
  guarded = guarded | ((kind == 4) << entries);
#else
  guarded = guarded | ((kind > 0) << entries);
#endif
  log[i] = entries
}

inline take_office(e, kind) {
  stand_down(1);
  leads[1] = leads[0]; log[1] = log[0]; commit[1] = commit[0];
  leads[0] = true; log[0] = e; commit[0] = KNOWN_COMMIT(e);
  append(0, term, kind)
}

#define MAY_SYNC(e) (IS_ITS_OWN(0, e) && !HAS(synced, e))
inline sync(e) {
  for (k : 1 .. entries) { if :: IS_ITS_OWN(0, k) && HOLDS(e, k) -> synced = synced | BIT(k) :: else fi }
  floor = e
}

#define MAY_KEEP(w, e) (!HAS(dead, w) && NEWER(e, kept[w]))
inline keep(w, e) {
  kept[w] = e; known_era[w] = HIGHER(known_era[w], term_of[e] / ERA);
  for (k : 1 .. entries) {
    if
    :: HOLDS(e, k) && term_of[k] == term_of[e] && (IS_ITS_OWN(0, k) || IS_ITS_OWN(1, k)) ->
      witnessed_by[k] = witnessed_by[k] | BIT(w)
    :: else
    fi
  }; skip
}

#ifdef WITHOUT_WAITING
#define WITNESSED(i) true
#elif defined(WITHOUT_THE_OLD_PANEL)
#define WITNESSED(i) IN_ANY(panel[n], witnessed_by[m])
#elif defined(WITHOUT_ITS_OWN_TERM)
#define KEEPS(w) ((w < W && HOLDS(kept[w % W], n)) << w)
#define WITNESSED(i) IN_ANY(panel[commit[i]], KEEPS(0) | KEEPS(1) | KEEPS(2) | KEEPS(3))
#else
#define WITNESSED(i) \
  (IN_ANY(panel[commit[i]], witnessed_by[m]) || IS_ALL_LEFT(witnessed_by[m], MEMBERS(panel[commit[i]])))
#endif
/* A command is committed without witnesses too. A repeat confirms it later, by an entry of its own. */
#ifdef WITHOUT_WITNESSED_CONFIRMATIONS
#define CONFIRMS(i) true
#else
#define CONFIRMS(i) WITNESSED(i)
#endif
/* Commits one more entry n, if it may. That is judged by the panel before it, and by an entry m of this term. */
inline commit_next(i) {
  n = 0; m = 0;
  for (k : 1 .. entries) {
    if :: HOLDS(log[i], k) && k > commit[i] && n == 0 -> n = k :: else fi;
    if :: IS_ITS_OWN(i, k) && m == 0 -> m = k :: else fi
  }
  if
  :: m > 0 && HAS(synced, m) && (!HAS(guarded, n) || WITNESSED(i)) ->
    assert(HOLDS(n, chosen) || HOLDS(chosen, n)); /* No number is given out twice. */
    chosen = (HOLDS(n, chosen) -> n : chosen);
    confirmed = confirmed | (CONFIRMS(i) -> chain[n] : 0);
    commit[i] = n; witnessed_by[n] = 0; synced = synced & ~BIT(n);
    has_voters = has_voters || n == m
  :: else
  fi
}

/* A leader that finds no witnesses steps down, and says that what it hasn't committed may go. */
#ifdef WITHOUT_SERVING_FIRST
#define MAY_RETRACT leads[0]
#else
#define MAY_RETRACT (leads[0] && term_of[commit[0]] == term)
#endif
inline retract() { floor = (NEWER(floor, commit[0]) -> commit[0] : floor); stand_down(0) }

#ifdef WITHOUT_BLANKS
#define KNOWS(w) true
#elif defined(WITHOUT_BLANKS_AT_FIRST) /* A log with no cut doesn't show that the cluster is new. */
#define KNOWS(w) (!HAS(blank, w) || (chain[floor] & guarded) == 0)
#else
#define KNOWS(w) !HAS(blank, w)
#endif
#define MAY_HEAR(w) (is_hearing && !HAS(dead | heard, w))
inline hear(w) {
  answered = answered | BIT(w); heard = heard | (KNOWS(w) << w);
  best = (NEWER(kept[w], best) -> kept[w] : best);
#ifndef WITHOUT_ERAS
  era = HIGHER(era, known_era[w])
#endif
}
#define MAY_RAISE(w) (is_raising && !HAS(dead | raised, w))
inline raise(w) { raised = raised | BIT(w); known_era[w] = HIGHER(known_era[w], era) }

/* A witness has the entries that were uncommitted when it was sent them, and perhaps no others. */
inline adopt() {
#ifdef WITHOUT_KEPT_ENTRIES
  assert(beyond); /* It must refuse to lead, which only a lost majority excuses. */
#else
  assert(beyond || HOLDS(floor, KNOWN_COMMIT(best)));
  floor = best
#endif
}

/* Sets `asked` to every panel from what it knows to be committed to the end of its log. */
inline list_panels() {
#ifdef WITHOUT_EARLIER_PANELS
  a = floor;
#else
  a = KNOWN_COMMIT(floor);
#endif
  asked = 0;
  for (k : a .. entries) { asked = asked | (HOLDS(floor, k) -> panel[k] : 0) }; skip
}
#ifdef WITHOUT_EVERY_SET
#define HAS_HEARD_ENOUGH (best == floor && IN_ANY(asked, heard))
#else
#define HAS_HEARD_ENOUGH (best == floor && IN_EACH_OR_ALL(asked, heard, answered))
#endif
inline end_inquiry() { is_hearing = false; answered = 0; heard = 0; best = 0; era = 0; is_raising = false; raised = 0 }
inline begin_hearing() { end_inquiry(); is_hearing = true; best = floor }
inline begin_raising() { a = HIGHER(era, HIGHER(term, term_of[floor]) / ERA) + 1; end_inquiry(); era = a; is_raising = true }
#ifdef WITHOUT_RAISING_ERAS
#define HAS_RAISED_ENOUGH true
#else
#define HAS_RAISED_ENOUGH IN_EACH_OR_ALL(asked, raised, raised)
#endif
inline win(kind) { term = era * ERA; end_inquiry(); take_office(floor, kind) }

/* Afterwards the newest log of any sequencer is e. */
inline cut_power(e) {
  power_cuts++; has_voters = false; excused = 0; end_inquiry();
  stand_down(0); stand_down(1);
  floor = e
}
/* They come back with any log that ever was, and the lowest term that goes with it. */
inline lose_all(e) { cut_power(e); beyond = true; term = term_of[e]; chosen = NEWEST(chain[chosen] & (guarded | confirmed | 1)) }

/* The faults end, but for the witnesses that aren't `up`. A new cut must then be committed. */
inline go_on() {
  if
  :: has_voters -> term++; take_office(floor, 4)
  :: else ->
    stand_down(0); begin_hearing();
    for (b : 0 .. W - 1) { if :: HAS(up, b) -> hear(b) :: else fi }
    if :: best != floor -> adopt() :: else fi;
    list_panels(); assert(HAS_HEARD_ENOUGH);
    begin_raising();
    for (b : 0 .. W - 1) { if :: HAS(up, b) -> raise(b) :: else fi }
    assert(HAS_RAISED_ENOUGH);
    win(4)
  fi;
  sync(entries);
  for (b : 0 .. W - 1) { if :: HAS(up, b) && MAY_KEEP(b, entries) -> keep(b, entries) :: else fi }
  for (b : 1 .. entries) { commit_next(0) }
  assert(chosen == entries)
}

#ifndef KINDS /* As a set. */
#define KINDS (SHAPE == 1 -> 17 : 31)
#endif
#define MAY_APPEND(kind, after) (entries < ENTRIES && HAS(KINDS, kind) && kind != panel[after])
#define FOR_EACH_KIND(STEP, x) STEP(x, 0) STEP(x, 1) STEP(x, 2) STEP(x, 3) STEP(x, 4)
#define FOR_EACH_ENTRY(STEP, x) STEP(x, 0) STEP(x, 1) STEP(x, 2) STEP(x, 3) STEP(x, 4)
#define EXISTS(e) (e <= ENTRIES && e <= entries)

#define APPEND(i, kind) \
  :: d_step { leads[i] && MAY_APPEND(kind, log[i]) -> a = term_of[log[i]]; append(i, a, kind) }
#define ELECT(e, kind) \
  :: d_step { VOTERS && has_voters && EXISTS(e) && MAY_APPEND(kind, e) && !NEWER(floor, e) && term_of[e] <= term -> \
              term++; take_office(e, kind) }
#define WIN(x, kind) \
  :: d_step { is_raising && MAY_APPEND(kind, floor) -> list_panels(); if :: HAS_RAISED_ENOUGH -> win(kind) :: else fi }
#define ENTRY(x, e) \
  FOR_EACH_KIND(ELECT, e) \
  :: d_step { EXISTS(e) && MAY_SYNC(e) -> sync(e) } \
  :: d_step { VOTERS && EXISTS(e) && power_cuts < CUTS && !NEWER(floor, e) && term_of[e] <= term -> cut_power(e) } \
  :: d_step { EXISTS(e) && power_cuts < CUTS && (VOTERS || (e == 0 && (leads[0] || entries == 0))) -> lose_all(e) }
#define KEEP(w, e) :: d_step { w < W && EXISTS(e) && MAY_KEEP(w % W, e) -> keep(w % W, e) }

/* More than f may die, if they take nothing with them that the last one lacks. */
#define OUTLIVES(w) (!NEWER(kept[w], kept[W - 1]) && known_era[w] <= known_era[W - 1])
#define MAY_DIE(w) (w < W - 1 && COUNT(dead) < DEATHS && !HAS(dead, w) && \
  (dead == 0 || (OUTLIVES(0) && OUTLIVES(1) && !is_hearing && !is_raising)))

/* A witness whose newest file is damaged has an older record. */
#ifdef WITHOUT_NOTICING_DAMAGE
#define KNOWS_OF_DAMAGE(e) (e == 0)
#else
#define KNOWS_OF_DAMAGE(e) true
#endif
#define FALL_BACK(w, e) \
  :: d_step { WIPES && w < W && wiped_at == 255 && EXISTS(e) && (e == 0 || NEWER(kept[w % W], e)) -> \
              wiped_at = entries; blank = KNOWS_OF_DAMAGE(e) << w; kept[w % W] = e; known_era[w % W] = term_of[e] / ERA }

/* An emptied or damaged witness counts again once an entry that came later is committed, such as its boot's. */
#define WITNESS(w) \
  FOR_EACH_ENTRY(KEEP, w) \
  :: d_step { w < W && MAY_HEAR(w % W) -> hear(w % W) } \
  :: d_step { w < W && MAY_RAISE(w % W) -> raise(w % W) } \
  :: d_step { MAY_DIE(w) -> dead = dead | BIT(w) } \
  :: d_step { !has_voters && HAS(dead & ~excused, w) -> excused = excused | BIT(w) } \
  FOR_EACH_ENTRY(FALL_BACK, w) \
  :: d_step { HAS(blank, w) && chosen > wiped_at -> \
              blank = 0; kept[w % W] = (NEWER(chosen, kept[w % W]) -> chosen : kept[w % W]); \
              known_era[w % W] = HIGHER(known_era[w % W], term_of[chosen] / ERA) }

active proctype cluster() {
  byte down;
  leads[0] = VOTERS;
end:
  do
  FOR_EACH_KIND(APPEND, 0) FOR_EACH_KIND(APPEND, 1) FOR_EACH_KIND(WIN, 0) FOR_EACH_ENTRY(ENTRY, 0)
  WITNESS(0) WITNESS(1) WITNESS(2) WITNESS(3)
  :: d_step { leads[0] && commit[0] != log[0] -> commit_next(0) }
  :: d_step { leads[1] && commit[1] != log[1] -> commit_next(1) }
  :: d_step { RETRACTS && MAY_RETRACT -> retract() }
  :: d_step { !has_voters && !leads[0] && !is_hearing && !is_raising && inquiries < power_cuts -> inquiries = power_cuts; begin_hearing() }
  :: d_step { is_hearing && best != floor -> adopt() }
  :: d_step { is_hearing -> list_panels(); if :: HAS_HEARD_ENOUGH -> begin_raising() :: else fi }
#ifdef LIVENESS
  /* Within f in each set, or else with voters a whole set of two. The run ends there. */
  :: atomic {
       select(down : 0 .. BIT(W) - 1); skip;
       d_step { up = ~(down | blank | dead); a = 3;
                for (k : 0 .. entries) { a = a & panel[k] }
                if :: IN_EACH(3, up) || (has_voters && IN_ANY(a, up)) -> go_on() :: else fi };
       break }
#endif
  od
}
