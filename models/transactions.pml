/* Transactions over three keys, by offers and marks. Any writer may stop for good at any step, and any other may
 * then abort its offers at once. models/check runs it, and again with each rule left out (-DWITHOUT_...), which
 * must then fail.
 *
 * The log is taken as promised: a conditional append is atomic, also across its further tags. */

#define KEYS 3
#define NONE KEYS
#define HAS(set, k) (((set) >> (k)) & 1)

typedef Key {
  byte last; /* Counts the records that carry its tag. */
  byte state;
  /* Of the offer, if its newest state record is one. */
  byte home = NONE;
  byte home_last;
  byte offered;
  bool marked
}

Key key[KEYS];
byte serial[KEYS]; /* The states that the commits give, if they run one after another. */
hidden byte i;

#define IS_OPEN(k) (key[k].home != NONE && !key[k].marked)
#define STATE_OF(k) (key[k].marked -> key[k].offered : key[k].state)

inline write(k, value) {
  key[k].last++; key[k].state = value;
  key[k].home = NONE; key[k].home_last = 0; key[k].offered = 0; key[k].marked = false
}

/* What a reader of any snapshot sees. */
inline check_readers() {
  assert(STATE_OF(0) == serial[0] && STATE_OF(1) == serial[1] && STATE_OF(2) == serial[2])
}

inline restore(k) {
  d_step {
    if
#ifdef WITHOUT_CONDITIONAL_RESTORE
    :: write(k, read[k])
#else
    :: key[k].last == seen[k] -> write(k, read[k])
    :: else
#endif
    fi;
    check_readers()
  }
}

/* It sets its own bit in the state of each of its keys. The lowest is its home. */
proctype writer(byte own; byte keys; byte home) {
  byte seen[KEYS], read[KEYS], offers, k, other, other_last;
  bool failed;

  do
  :: k == KEYS -> break
  :: k < KEYS && !HAS(keys, k) -> k++
  :: else ->
    d_step {
      seen[k] = key[k].last; read[k] = STATE_OF(k);
#ifndef WITHOUT_SETTLING
      other = (IS_OPEN(k) -> key[k].home : NONE); other_last = (IS_OPEN(k) -> key[k].home_last : 0)
#else
      other = NONE
#endif
    }
    if
    :: other == NONE -> k++
    :: else ->
#ifndef WITHOUT_FENCE
      key[other].last = key[other].last + (key[other].last == other_last);
#endif
      restore(k)
    fi
  od;

  for (k : home + 1 .. KEYS - 1) {
    d_step {
      if
      :: !HAS(keys, k)
#ifndef WITHOUT_CONDITIONAL_OFFERS
      :: HAS(keys, k) && key[k].last != seen[k] -> failed = true
#endif
      :: else ->
        write(k, read[k]);
        key[k].home = home; key[k].home_last = seen[home]; key[k].offered = read[k] | own;
        seen[k] = key[k].last; offers = offers | (1 << k)
      fi;
      check_readers()
    }
  }

  atomic {
    failed = failed || key[home].last != seen[home];
    d_step {
      for (i : 0 .. KEYS - 1) {
        if
        :: !failed && HAS(keys, i) ->
          assert(read[i] == serial[i]);
          serial[i] = read[i] | own;
          if
          :: i == home -> write(i, serial[i])
          :: else -> key[i].last++; key[i].marked = key[i].marked || key[i].home == home
          fi
        :: else
        fi
      }
      check_readers()
    }
  }

  /* It knows that it won't commit, so it needs no fence. */
  for (k : 0 .. KEYS - 1) {
    if
    :: failed && HAS(offers, k) -> restore(k)
    :: else
    fi
  }
}

init {
  atomic {
    run writer(1, 7, 0);
    run writer(2, 6, 1);
    if
    :: run writer(4, 5, 0)
    :: run writer(4, 2, 1)
    fi
  }
}
