# S9: imported weak password hashes stayed weak

- **Found by:** the developers, as a documented limit.
- **Symptom:** an account that was imported with an MD5 or SHA hash kept it until an operator set a password.
- **Cause:** only a login has the password, and nothing let a front-end store a hash.
- **Fix:** from feature level 3, a login with such a hash computes an Argon2id hash in the background and logs it with the session's login epoch. The epoch stays,
  so no session ends, and a rehash that arrives after a password change is refused. A front-end computes one at a time, and none while logins wait.
- **Cost:** one hash and one write per account. Its later logins cost an Argon2id verification per hour and front-end, also in benchmarks, whose accounts have
  SSHA256 hashes.
- **Tests:** `ConnectionTest.loginReplacesAWeakHashAndEndsNoSession`, which failed without the fix, and `RehashTest`.

## Accounts that never log in

- **Fix:** from feature level 3, `mailbox create` and a password change store an Argon2id hash of the weak digest, with its algorithm and salt (`WRAPPED`).
- **Cost:** one Argon2id hash per distinct weak hash, as for a `PLAIN` line. Equal hashes of one file stay equal.
- **Tests:** `CommandLineTest.weakHashesAreWrappedFromFeatureLevel3`, which failed without the fix, and `PasswordHashesTest`. `weak_hash_stays_until_login.py` exits with 0.
- **`POST /mailboxes`** stored weak hashes unchanged, and now wraps them with the same function. A batch of distinct ones costs the node as much as a batch of `PLAIN`
  passwords. `AdminRetryIT.repeatedCreationStoresAWrappedWeakHash` failed without the fix, and the script exits with 0 with `--api`.
- **What remains:** a hash that was stored below level 3 stays until its first login (`weak_hash_of_earlier_release_stays.py`). A background task of the leader could wrap
  it; none was built.

## CVE-2022-3171 grants nothing here

It slows the parsing of crafted messages. SOFAJRaft's classes parse local files, and the Raft messages that arrive on the internal port. That port requires a
certificate of the cluster's authority, unless it is on loopback or the operator has declared the network trusted. Whoever may send there can also send any
mailbox or control request, including a mailbox's deletion, so the flaw crosses no boundary. Removing it would take a fork of the library's generated code.
