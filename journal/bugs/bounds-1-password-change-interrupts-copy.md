# bounds-1: a password change left a COPY of over 500 messages partial

- **Found by:** an independent tester (a model), area `bounds`.
- **Symptom:** the password changed during a `COPY` of 131,072 messages. The session got `BYE` with some thousand copied, which a retry duplicates.
- **Cause:** each page carries the session's login epoch, and the shard refused the pages after the change.
- **Fix:** from feature level 3, the shard admits the later pages of a `COPY` whatever the password is. The `COPY` completes, and the next command
  gets `BYE`. A history gap since the login still refuses the pages, because it may have dropped the earlier ones. So does the mailbox's deletion.
- **Rejected:** admitting only pages whose quota reservation exists, because a mailbox without a quota has none. Exempting `MOVE`, `STORE` and `EXPUNGE`
  too, because no RFC requires them to be atomic, a retry changes only the rest, and a password change should stop an intruder's removals.
- **Cost:** a revoked session completes that one command, and sees the selected folder's changes until then.
- **Remains:** below level 3 the pages are refused as before, since replicas of 0.2.0 would diverge. By the code, if another session changes flags during
  the `COPY`, reporting them can end the session with `BYE` instead of `OK`, after the last page has applied.
- **Test:** `RevokedCopyTest.resumedCopyCompletes` failed without the fix; the class's other tests cover what stays refused.
  `imap/password_change_interrupts_copy.py` failed before, and now gets `OK` and 131,072 copies.
