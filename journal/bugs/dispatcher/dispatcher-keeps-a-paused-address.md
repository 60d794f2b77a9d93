# The dispatcher kept calling a function's paused address

**Found by.** The model that fixed [the same fault in the clients](../operations/name-keeps-its-paused-address.md), by reading.

**How it showed.** A function's name had two addresses, and the server at the first was paused. Its kernel still accepted connections, so every call went there and timed out. In 40 s the second address got no call.

**Cause.** Each dial began with the name's first address, and moved on only if the connection wasn't accepted.

**Fix.** A calling thread remembers, for each function, the address at which a call last got no answer. New connections begin after it.

**Cost.** None in the calm case (reasoned): one string for each function and thread.

**Tried in vain.** On paper, two simpler rules. The clients' rule, that each dial begins after the last winner, would send every second connection to the paused server, since a dispatcher has many.
Moving on after any failed call would let one workflow's own error send the others there.

**Test.** The case of this name, which failed before the fix. Its 40 s allow for one timeout of 2 s.
