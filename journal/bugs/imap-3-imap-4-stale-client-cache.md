# Two ways to leave a client's cache wrong for good (imap-3, imap-4)

**Found by** an independent tester (a model), area imap.

**How it showed.** A FETCH that ended with NO had sent a MODSEQ beyond changes that it never reported, so QRESYNC skipped
them. A STORE of a message that the session had not yet announced reported flags older than a concurrent change, in about
30% of the races.

**Cause.** A failed command sent HIGHESTMODSEQ only after reading ahead, although any page can leave changes pending. For a
new message the session kept only the UID of a change, and the changes that come with a reply can be newer than its result.

**Fix.** Every NO is preceded by HIGHESTMODSEQ while changes are pending. The session keeps the MODSEQ of up to 4,096 new
messages until the command ends. Whenever it sends older flags, by STORE or by FETCH, it reads the message again; beyond
that count it reads again in doubt.

**Test.** `ShardContractTest.failedFetchKeepsTheClientsModseqBeforeUnreportedChanges` and `PendingChangesTest`, which failed
without the fix. `bug-tests/imap/failed_fetch_skips_changes.py` and
`bug-tests/imap/store_on_new_message_loses_flag_change.py` exit with 0 after the fix.
