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

## One password on many logins

- **Symptom:** one client had the same password checked for 300 logins.
- **Fix:** a bucket per password, shared by all clients that have not logged in to the account. Only a failure takes a token, so accounts with one initial password
  can log in together. The bucket is checked again after the hash, which withholds the results of parallel guesses, right or wrong.
- **Cost:** while a password is being guessed, a user who has it gets `NO [UNAVAILABLE]` from a new address.
- **Test:** `LoginVerifierTest.onePasswordOnManyLoginsThrottlesOnlyNewClientsWithThatPassword`, which failed without the fix. `one_guess_on_many_logins.py` exits with 0.

## What remains

- **Another password for each login** is only hashed last (`distinct_guesses_on_many_logins.py`). Such a guess shares only its client address with the earlier ones,
  and so does a real user's first login through the same webmail server, NAT gateway or load balancer. A rule that refuses the one refuses the other. So every
  throttle of this pattern lets anyone behind that address lock out its other users, and all of them after a front-end's restart.
- **Each front-end counts by itself,** which multiplies the rate by their number (`frontends_throttle_separately.py`). No fix was built. Front-ends have no internal
  listener, so a shared count needs a new request to a storage node before and after each hash. Dividing the limits by the number of front-ends would
  throttle a user's first typing error in a large cluster.
