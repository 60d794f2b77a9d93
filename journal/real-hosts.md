# A node waits for nothing that its host may withhold

| what stalled | options | chosen |
| --- | --- | --- |
| The reader of standard error. Any thread that logged blocked, the acceptor and a new leader too. | `O_NONBLOCK` is shared with every process that has the pipe, and does nothing for a file on a hung disk. A thread with a bounded queue works for all. | The thread. A crash may lose the lines of its last microseconds. A failed `CHECK` still writes directly, under an alarm. |
| A name server. Eight slow names filled the pool, the wait counted against the dial's second, and stopping waited for the look-up. | A larger pool only moves the limit. `getaddrinfo_a` has a fixed pool inside. c-ares would bypass `nsswitch.conf`. | A thread for each name that is being looked up, which no one joins. |
| An address that comes late. | `IP_FREEBIND` doesn't tell `metalog host` which nodes are its own. Looking all hosts up again for ever would load the name server, and start an empty node on a floating address. | The unit restarts while no node is here. Once some run, only hosts whose nodes have a folder here are looked up again. |
| A busy port. | Retrying for ever would leave someone who mistyped a path with a command that never ends. | A failed node starts again, unless all have failed at once. Then the command fails, and the unit starts it again. |

## Two spellings
The text can't tell that a name and an address are one machine, and `metalog config` often runs where the names don't resolve. The
machine itself can tell, so `metalog host` refuses at its first start. Later it only warns, since it then holds data. A domain takes the
spelling of its first node, and not a canonical one, so that a file with one spelling still agrees with the metalog that it founded.

## The package
It was installed in a minimal Debian 12 (debootstrap) that booted systemd under QEMU with `ipv6.disable=1`. `systemd-analyze verify` passed
both units. The host's address came 5 s after the unit started. It then served over TLS, and outlived SIGHUP and a restart.

## A bare root
At commit 3a44ab2, in a minimal Debian 12 (debootstrap) with only `make` added, `make demo` passed, and `make test` passed 988 of 989 tests. The other was a
simulator seed, which fails on any machine: a hold of only a new tag didn't wait for the tag's open links. That was mended afterwards, and the bare
root wasn't run again. Its package, installed in a second such root, passed `systemd-analyze verify`, and the unit's command served over TLS as the user `metalog`.
