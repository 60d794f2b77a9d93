/* The sequencers are replaced by others, and the old ones keep running. Then all lose power, and may lose
 * synced entries, so each team may hold an election by all while the other leads. No number is given out twice.
 *
 * Real changes go one at a time, so the teams share no sequencer only after a change has been committed. Entries
 * and witnesses are as in witnesses.pml, with one set of three. models/check also runs it without each rule. */

#ifndef ENTRIES
#define ENTRIES 4
#endif
#ifndef CUTS /* Of the power. */
#define CUTS 1
#endif
#define ROOM (ENTRIES + 1)

#define BIT(i) (1 << (i))
#define HAS(set, i) (((set) >> (i)) & 1)
#define COUNT(s) (HAS(s, 0) + HAS(s, 1) + HAS(s, 2) + HAS(s, 3) + HAS(s, 4) + HAS(s, 5))
#define HIGHER(x, y) ((x) > (y) -> (x) : (y))

byte entries;
byte chain[ROOM] = 1; /* The entry and all before it, as a set. */
byte era_of[ROOM];    /* Each era has one term. */
bit team_of[ROOM];    /* The sequencers after this entry. */
byte ordered;         /* The newest cut that was ever committed. */
byte change;          /* The entry that replaces the sequencers, once it is committed. */

#define HOLDS(log, e) HAS(chain[log], e)
#define NEWER(a, b) (era_of[a] > era_of[b] || (era_of[a] == era_of[b] && COUNT(chain[a]) > COUNT(chain[b])))

mtype = { idle, hearing, raising, leading };
mtype stage[2] = idle;
byte log[2];
byte era[2];
byte asked[2]; /* The witnesses that have answered in this stage, or kept the leader's last entry. */
bool is_pending[2];
bool may_ask[2];

byte kept[3];
byte known_era[3];
byte power_cuts;

inline append(t, team) {
  entries++;
  chain[entries] = chain[log[t]] | BIT(entries); era_of[entries] = era[t]; team_of[entries] = team;
  log[t] = entries; asked[t] = 0; is_pending[t] = true
}

inline enter(t, next) { stage[t] = next; asked[t] = 0; is_pending[t] = false }

inline commit(t) {
  is_pending[t] = false; asked[t] = 0;
  if
  :: team_of[log[t]] == t ->
    assert(HOLDS(log[t], ordered) || HOLDS(ordered, log[t]));
    ordered = (HOLDS(log[t], ordered) -> log[t] : ordered)
  :: else -> change = log[0]; enter(0, idle); enter(1, leading); log[1] = log[0]; era[1] = era[0]
  fi
}

#ifdef WITHOUT_WITNESSED_CHANGES
#define IS_WITNESSED(t) (COUNT(asked[t]) >= 2 || team_of[log[t]] != t)
#else
#define IS_WITNESSED(t) (COUNT(asked[t]) >= 2)
#endif
/* A candidate that has taken a witness's log must be elected by the sequencers that this log names. */
#ifdef WITHOUT_A_NEW_CAMPAIGN
#define MAY_GO_ON(t) true
#else
#define MAY_GO_ON(t) (team_of[log[t]] == t)
#endif

#define WITH_WITNESS(t, w) \
  :: d_step { stage[t] == hearing && !HAS(asked[t], w) -> \
              asked[t] = asked[t] | BIT(w); era[t] = HIGHER(era[t], known_era[w]); \
              log[t] = (NEWER(kept[w], log[t]) -> kept[w] : log[t]) } \
  :: d_step { stage[t] == raising && !HAS(asked[t], w) -> \
              asked[t] = asked[t] | BIT(w); known_era[w] = HIGHER(known_era[w], era[t]) } \
  :: d_step { is_pending[t] && NEWER(log[t], kept[w]) -> asked[t] = asked[t] | BIT(w); kept[w] = log[t] }

#define TEAM(t) \
  WITH_WITNESS(t, 0) WITH_WITNESS(t, 1) WITH_WITNESS(t, 2) \
  :: d_step { stage[t] == leading && !is_pending[t] && entries < ENTRIES -> append(t, t) } \
  :: d_step { is_pending[t] && IS_WITNESSED(t) -> commit(t) } \
  :: d_step { may_ask[t] && team_of[log[t]] == t -> may_ask[t] = false; enter(t, hearing) } \
  :: d_step { stage[t] == hearing && COUNT(asked[t]) >= 2 && MAY_GO_ON(t) -> \
              era[t] = HIGHER(era[t], era_of[log[t]]) + 1; enter(t, raising) } \
  :: d_step { stage[t] == raising && COUNT(asked[t]) >= 2 -> enter(t, leading) }

#define LOSE(t, e) :: d_step { e <= entries && HOLDS(log[t], e) -> log[t] = e; era[t] = era_of[log[t]] }
inline lose_power(t) {
  if LOSE(t, 0) LOSE(t, 1) LOSE(t, 2) LOSE(t, 3) LOSE(t, 4) LOSE(t, 5) fi;
  enter(t, idle); may_ask[t] = true
}

active proctype cluster() {
  stage[0] = leading;
end:
  do
  TEAM(0) TEAM(1)
  :: d_step { stage[0] == leading && !is_pending[0] && entries < ENTRIES && change == 0 -> append(0, 1) }
  :: atomic { power_cuts < CUTS -> power_cuts++; lose_power(0); lose_power(1) }
  od
}
