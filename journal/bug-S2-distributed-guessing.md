# S2: guesses from many addresses were not throttled

- **Found by:** the developers, as a note. An independent tester (a model), area `imap`, showed it.
- **Symptom:** 60 wrong passwords for one login, from 60 addresses, were all checked.
- **Cause:** the only token bucket belonged to the pair of client and login.
- **Fix:** `GuessThrottle` adds two buckets per login, for clients that have never had its password. A single bucket per login would let an attacker
  lock the user out. Here a client that has logged in is exempt, and a new client competes only with addresses that have failed fewer than three times
  that day. So each address of an attacker takes 6 seconds a day from the user's new devices.
- **Cost:** during an attack from a steady supply of new addresses, the user's first login from another address can get `NO [UNAVAILABLE]`. The state is in
  each front-end's memory, so after a restart every address is new. A server that always checks a new address's password gives each address a guess,
  so this cost cannot be zero.
- **Tests:** `LoginVerifierTest.guessesFromManyClientsAreThrottledWithoutLockingOutAKnownClient` and `clientsThatKeepGuessingDoNotLockOutANewClient`, which
  failed without the fix. `wrong_passwords_from_many_addresses.py` exits with 0.

## What remains

- **One guess each on many logins** is only hashed last (`one_guess_on_many_logins.py`). A webmail server or a NAT gateway sends the same pattern, with its real
  users in between. A bucket per client would let anyone who can reach that webmail's form lock them out.
- **Each front-end counts by itself,** which multiplies the rate by their number. Sharing the count would let unauthenticated clients write to a shard's log.
