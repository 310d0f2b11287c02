# batch-3: the repetition of an interrupted restore of a mailbox mixes two instants

- **Found by:** an independent tester (a model).
- **Symptom:** a repeated `backup restore --mailbox` without `--at` prints the later instant and exits with 0. Its Maildir has the messages that were
  expunged between the instants, and the moved ones in both folders.
- **Cause:** the lock file's label has the options, not the resolved instant, and an export removes no file.
- **Test:** `history/batch_repeated_restore_mixes_instants.py`.
- **Fix:** the label also has the copy's instant, which the repetition requests, also for a relative `--at`. A copy without `--at` can include entries after its
  instant, so the label has its log index too, and a repetition with another index is refused. `CommandLineTest.repeatedRestoreOfAMailboxKeepsItsInstant` covers the three cases.
- **Cost:** `POST /backup/copies` returns `log_index`.
