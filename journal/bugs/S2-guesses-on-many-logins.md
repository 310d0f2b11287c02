# S2: one client tries another password on each of many logins

**Found** by the developers; [the first attempt](S2-distributed-guessing.md) locked users out. A design review (a model) proposed a delay instead.

**How it showed.** All 300 guesses of one client were checked at once, since no bucket belonged to the client alone.

**Fix.** Failures on logins that the client has never used take tokens of such a bucket. While it is empty, those attempts wait 2 s, and at most 16 wait
at a time: 8 guesses per second and front-end. Logins that have succeeded from that address are exempt, and earn the guesser nothing.

The *check* is delayed, not the reply. Otherwise a guesser could hang up, and see from the speed of a second attempt whether the first had succeeded.
Each first success returns a token, so a gateway whose users all log in again after a front-end's restart is not slowed by their few mistakes.

**Cost.** Behind a guesser's address, a first login takes 2 s longer, and is refused as retryable while the guesser fills all 16 slots.

**Tests.** `LoginVerifierTest.guessesOnManyLoginsSlowOnlyTheFirstLoginsOfTheirClient`; `imap/distinct_guesses_on_many_logins.py`.
