# Password hashing and login throttling

## The cost of a new hash

`mailbox create` hashes `{PLAIN}` lines, and a front-end verifies every login that it has not cached. After a front-end
restart, tens of thousands of clients log in at once, so the cost of one hash sets both the import time and the recovery
time.

CPU time of one verification with Bouncy Castle 1.87 on JDK 25 (shared 32-core VM, means of 15 calls, two rounds after a
warm-up round):

| Hash | CPU time | 3,000 hashes on 4 cores (calculated) |
| --- | --- | --- |
| Argon2id, 64 MiB, 3 passes (what Dovecot 2.3 writes) | 198-219 ms | 156 s |
| Argon2id, 19 MiB, 2 passes | 36-40 ms | 28 s |
| Argon2id, 4 MiB, 3 passes | 7.6-9.3 ms | 6 s |
| bcrypt, cost 5 (Dovecot's default scheme) | 2.4 ms | 2 s |

Chosen: Argon2id with 4 MiB and 3 passes. It is memory-hard and three times the work of Dovecot's default, and an import of
a few thousand lines takes seconds. It is weaker than the other two Argon2 rows; an operator who needs those imports ready
hashes, which are kept as they are. Hashing runs in the command line, on all its cores, so an import takes no CPU from
storage nodes and no plaintext leaves the operator's machine.

Revised in the review: the default is now 19 MiB and 2 passes, the usual minimum for Argon2id, at the import time in the
table. A default that operators must know to replace is not a safe one. Concurrent hashes now share a quarter of the heap:
with one verifier thread per two cores, 16 logins against Dovecot's 64 MiB hashes needed 1 GiB at once.

## Throttling

| Key of the throttle | Why not |
| --- | --- |
| The login | Anyone can lock any user out. |
| The client address | One bad password locks out an office behind NAT, or everyone behind a webmail server. |
| Both (chosen) | It does not slow one guess each on many logins, so a second mechanism handles that. |

The second mechanism refuses nothing until the queue is full: hashes run in the order of their client's count of failed
and pending attempts, so a flood waits behind everyone else.

The throttle applies before the cache. In the other order, a cached right password would be answered at once while wrong
ones wait, and a guesser would need to wait for none of them. An attempt is charged before it runs and refunded on
success, because charging on failure lets any number of parallel guesses through.

Not covered: guesses spread over many addresses, and counts shared between front-ends.
