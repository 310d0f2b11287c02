# Logins after a front-end fails

## Problem

A front-end's cache of verified passwords dies with it. Its 50,000 clients then cost the other front-ends one Argon2id hash each, an estimated
20 minutes on four cores. The target is 30 s, with the stored hashes as strong as before.

## Options

| Option | Verdict |
| --- | --- |
| Cheaper or native Argon2 | 30 s on four cores leaves 2.4 ms per login. That is a weaker hash. |
| A fast verifier in the account's row | A stolen disk or backup, with the cluster secret, would crack passwords at HMAC speed. |
| Front-ends copy their caches to each other | They have no RPC server, and a single front-end that restarts has no peer. |
| The front-end sends a digest of each attempt, and the shard compares | Storage nodes would see a fast digest of every mistyped password. |
| The leader keeps an HMAC of each verified login in its heap, and returns it with the account | Chosen. A login reads the account anyway, so it takes no further round trip. |

The price: someone with the cluster secret and a storage node's memory can test guesses quickly for the users who are logged in. Before, that needed
a front-end's memory. A key that only front-ends have would avoid it, but operators would have to distribute a second secret.

An IMAP client can stay connected for days, and a leader can change meanwhile. So a session sends its proof again with a request every 10 minutes, and
the leader forgets a proof after an hour.

While the queue of hashes was full, a cached right password was accepted and a wrong one was throttled without being counted. That was
an unlimited test of guesses, and proofs would have extended it to every front-end. Such an attempt now counts. No test covers this, because it needs 20,000 queued hashes.

## Measurement

One run on a loaded machine. Three storage nodes, two front-ends and a Python client with 48 connections shared four cores with a build. Each mailbox has its own password and salt.

| Logins | First front-end: time; CPU time for hashes | Second front-end |
| --- | --- | --- |
| 300, Argon2id | 17.4 s; 23.9 s | 1.2 s; none |
| 50,000, SHA512-CRYPT with 1,000 rounds | 47.7 s; 22.5 s | 34.8 s; none |

The second row uses a cheap hash so that the first pass ends; the second pass does not depend on the hash. It had no TLS, and no `SELECT` after the login.
