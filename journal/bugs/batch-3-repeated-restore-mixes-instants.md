# batch-3: the repetition of an interrupted restore of a mailbox mixes two instants

- **Found by:** an independent tester (a model).
- **Symptom:** a repeated `backup restore --mailbox` without `--at` prints the later instant and exits with 0. Its Maildir has the messages that were
  expunged between the instants, and the moved ones in both folders.
- **Cause:** the lock file's label has the options, not the resolved instant, and an export removes no file.
- **Test:** `history/batch_repeated_restore_mixes_instants.py`.

Open.
