/* A cluster with one sequencer and three storage nodes loses nodes, and grows to three sequencers. Then the
 * first sequencer comes back with a disk from before. It must not be elected, unless all its storage nodes
 * are as they were too, which is a copy of the cluster. models/check also runs it without each rule.
 *
 * The operator excuses nodes only for a sequencer whose disk is current. */

#define N 3

mtype = { old, current, emptied };

mtype disk[N] = old; /* An old one has seen nothing of the growth. */
bool removed[N];
bool excused[N];
bool grown;
bool is_back; /* The first sequencer runs with its old disk. */
bool consents[N];

hidden byte k;

#define COUNTS(i) (consents[i] || excused[i])
#ifdef WITHOUT_ASKING_ALL
#define ELECTED (COUNTS(0) + COUNTS(1) + COUNTS(2) >= 2)
#else
#define ELECTED (COUNTS(0) && COUNTS(1) && COUNTS(2))
#endif
#ifdef WITHOUT_DOUBTING_THE_EMPTY
#define AGREES(i) (disk[i] != current)
#else
#define AGREES(i) (disk[i] == old)
#endif

#define STEPS_OF(i) \
  :: !is_back -> removed[i] = true \
  :: !is_back -> disk[i] = old \
  :: !is_back -> disk[i] = emptied \
  :: !grown -> excused[i] = true \
  :: is_back -> consents[i] = AGREES(i)

active proctype cluster() {
end:
  do
  STEPS_OF(0)
  STEPS_OF(1)
  STEPS_OF(2)
  /* Every member records the growth. */
  :: d_step { !grown -> grown = true; for (k : 0 .. N - 1) { disk[k] = (removed[k] -> disk[k] : current) }; skip }
  :: d_step { grown && !is_back -> is_back = true;
#ifndef WITHOUT_FORGETTING_EXCUSES
              for (k : 0 .. N - 1) { excused[k] = false };
#endif
              skip }
  :: is_back && ELECTED -> assert(disk[0] == old && disk[1] == old && disk[2] == old)
  od
}
