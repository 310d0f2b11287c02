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

## Hashes of an earlier release

- **Symptom:** a hash that was stored below level 3 stayed until its first login (`weak_hash_of_earlier_release_stays.py`).
- **Fix:** `PasswordHashWrapper` reads a shard's accounts once in each term of its leader, and logs the wrapped hash with the login epoch that it read. A password change
  in between wins. Deleted mailboxes count, because an undo can restore them. A session without an epoch verifies its password against the wrapped hash, and stays open.
- **Cost:** one scan of the accounts per leader change and every 10 minutes, because a node that learns of the rise late can store a weak hash after the first, and one Argon2id hash and one write per weak hash, on one thread per node. The old value stays in the
  node's files until they are compacted.
- **Tests:** `PasswordHashWrapperTest`, which failed when the command ignored the epoch and skipped deleted mailboxes, and `LoginTest.wrappedHashKeepsTheSession`, which
  failed without the fix. The script passes.

## CVE-2022-3171

- **Symptom:** SOFAJRaft's generated classes copy a singular embedded message each time that it occurs again. An `InstallSnapshotRequest` of 400 KB that repeats its
  `meta` took 5 s to parse on a busy machine. Only a peer with the cluster's secret can send one, and it could also delete any mailbox.
- **Options:** the library's jar has its `.proto` files, but regenerated classes would have to shadow the library's by class path order. That was not tried.
- **Fix:** six of the ten messages that the library parses from the network have one such field, and no embedded message has another. `NonMergingParser` counts its
  occurrences first, and refuses more than one. The node's own files are not checked.
- **Cost:** one pass over the tags of each response. It was not measured.
- **Test:** `LibraryProtocolTest` finds those fields by reflection, and failed for all six without the fix.
