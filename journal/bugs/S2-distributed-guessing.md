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

## Each front-end counted by itself

- **Symptom:** a password that one front-end had throttled got 30 more guesses on the next.
- **Fix:** after a failure, the front-end charges each of its buckets in the memory of a shard's leader too (`LoginBuckets`), and adopts that count. Clients that have
  logged in keep only their local bucket.
- **Rejected:** asking before each hash would add a request to every login, and send storage nodes a fast digest of right passwords.
- **Cost:** up to three requests per failure, whose reply waits for them for at most 500 ms. A storage node sees 20 bits of a wrong password's SHA-256. A front-end
  still checks the attempts that it has begun before its first failure. A leader keeps 4,096 buckets, and a new leader starts without them.
- **Tests:** `ConnectionTest.failedLoginAdoptsTheFailuresOfOtherFrontends`, which failed without the report. `frontends_throttle_separately.py` exits with 0.

## Another password for each login is not fixed

Such guesses are only hashed last (`distinct_guesses_on_many_logins.py`). They share only their client address, and so does a real user's first login through the
same webmail server, NAT gateway or load balancer.

A prototype gave each address a bucket of 100 failures, and exempted addresses with a successful login. In a unit test with a simulated clock:

| Case | Result |
| --- | --- |
| 300 guesses | 100 were checked |
| A user at that address, while one guess arrived every 2 s, just before hers | None of her 20 logins succeeded |
| 300 guesses after a login to the guesser's own account | All were checked |

So it locked users out and did not stop a guesser with one account. It was dropped.
