# A repair discarded mail on rescored fields, or on damaged bytes (outbox-6, L5)

**Found by** independent testers (models).

**How it showed.** After a committed `--rescore`, a later filter discarded an email that a scan would have exempted. A body rule
discarded an email whose stored body differed from its digest.

**Cause.** A rescore scans what the filters of its own time would discard, and its answers were not marked. Filters never verified digests.

**Fix.** `ScanAnswer.is_rescored` marks them; for 0.4.0, every answer of a rescore without `is_shareable` counts. If the stored fields, which
come from the first scan, do not discard too, the email goes to Junk, or keeps the site filter's verdict for a user's script. Each new discard
verifies the header, and the body if a script or scanner read it. A damaged email keeps its earlier verdict, with the reason `damaged`.

**Rejected.** Refusing the later repair would also block those that discard by subject. Failing the mailbox would let one damaged email abort an undo.

**Cost.** One more header read for each new discard, and a whole read after a body test or a rescan. Other verdicts still rest on unverified
bytes, and mail from before 0.4.0 has no digest.

**Tests.** `RescanTest.laterFilterDiscardsNothingOnRescoredFieldsAlone`, `DamagedDiscardTest`; `delivery/later_undo_discards_rescored_mail.py`,
`history/repair_judges_silently_damaged_body.py`.
