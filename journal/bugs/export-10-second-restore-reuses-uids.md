# A second restore reused UIDs (export-10)

**Cause.** A restore kept the exported UIDVALIDITY and guessed a UIDNEXT from the clock. [Three formulas failed](export-9-newer-backup-lowers-uids.md), as any must:
the backup and the time are the same whatever an earlier restore has done.

**Fix.** The formula is gone. A restored folder keeps the destination's own UIDVALIDITY, which comes from the clock. With `--keep-uids` the operator declares
that no restore has followed the export, and new mail skips 2^23 UIDs.

The destination's value is not always new. It is lower if the exported one is ahead of the clock, after a recovery or a migration. It can be equal if both
mailboxes were created within seconds. An unused folder at first got the exported value plus a random step below 2^20. A fixed step would give two restores the same value.
With the random one, two such restores collide once in a million, and the second value can be the lower one.

**export-11.** A forced recovery puts UIDVALIDITY 64 million seconds ahead of the clock, so that case lasts two years: see
`second_restore_lowers_uid_validity.py`. A step of the seconds since the export would order the restores of one export, but not those of two.
A step of the seconds since a fixed origin would use 64 million values per restore, and exhaust them after about 38 generations.

So the export now records in `dovecot-uidlist` how far the value was ahead of the clock, rounded up, and a restore assigns the time plus that offset
(`UidValidityClock`). Restores of one export are then ordered for ever, and so are those of exports with the same offset, which lasts 194 days.
Without a record (the smallest higher value that equals the time modulo 2^26) the result falls when the clock passes the exported value,
which is within a day for a small lead. No formula orders an export from before a recovery after one from behind it.

**export-12.** That fix kept the destination's own value where it exceeded the exported one, took the largest offset of all restored folders, and
computed a missing offset from the time of the restore. Each made the value depend on more than the time and the exported folder, and each could lower it:
with an older destination, with a restore of one folder, and with an export of 0.3.0. Now every folder gets the time plus its own offset. Where the
export has none, it comes from the modification time of `dovecot-uidlist`.

Rejected: the exported value plus the seconds since a fixed origin needs no record, but would put each ordinary 0.3.0 restore two years ahead of a later
restore of a 0.4.0 export. Waiting until the clock has passed all assigned values would order restores that are seconds apart, at one second per folder.
The three `MaildirImportIT.laterRestore*` tests fail without the fix.

**A value that the source got after the export (no fix is possible).** An import's inputs are the export, the time and the destination. They are the same whether or not the
lost mailbox later got a higher value, by a forced recovery or by the import of another source, which can assign any value up to 4,000,000,000. Only that maximum would exceed
it in every case, and would leave nothing for the next restore. A destination at the same address in the same cluster knows those values, and exceeds them. So this is a limit, which
the guide states, and no known issue.

**Cost.** Clients download a restored mailbox again by default.

**Tests.** `MaildirImportIT.restoreRaisesTheUidValidityUnlessItKeepsTheUids` fails with 0.3.0. `operator/restore_after_burst_reuses_uids` now exits with 0.
Three tests of `BackupIT` asserted the formula. They now assert a rising UIDVALIDITY, and still that no UID names two emails.
