# A message import applied twice, and was not audited (operator-15, races-15, S1)

**Found by** two independent testers (models), in the areas operator and races; S1 by an earlier review (journal/design/review.md).

**How it showed.** A repeat with the same `Idempotency-Key` brought back a message that the user had deleted. After a lost
response, the command line took the repeat's `uid: null` for a moved message and stored an extra copy. The route left no
audit entry.

**Cause.** `MigrationRoutes.importMessage` set no request id and recorded nothing.

**Fix.** It sets the id, so a repeat gets the first reply, and it records the import once per mailbox and hour.

**Cost.** Each imported message keeps two small rows for 24 hours, and the first one of an hour needs the coordinator.

**Tests.** `BackupIT`: `lostResponseAddsNoCopy`, `singleImportedMessageIsAudited`.
They failed without the fix, and the testers' scripts now exit with 0.
