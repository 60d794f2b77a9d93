// Whether a loop may trust what it finds on its disk, and when it may give any of it up.
//
// The rule: a loop that doubts its disk, or the metalog that it is offered, is silent and touches nothing. It
// destroys data only after the leader has called its copies spare, and a peer has read its own back.
//
// - Anchor, TailCheck and ReturnedFiles raise the doubt.
// - Standstill, Unopened and Leftovers wait.
// - SpareCheck and ReadBack get the two permissions, and Permit carries them over a boot.
// - GivenUp keeps a file under another name until then.
#pragma once

#include "server/storage/custody/anchor.h"
#include "server/storage/custody/given_up.h"
#include "server/storage/custody/leftovers.h"
#include "server/storage/custody/returned_files.h"
#include "server/storage/custody/tail_check.h"
#include "server/storage/custody/unopened.h"
