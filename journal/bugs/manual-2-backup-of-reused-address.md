# The backup of a reused address mixed two users' mail (manual-2)

**Found by** an independent tester (a model), area manual.

**How it showed.** An export accepted the directory of a deleted mailbox with the same address, and a restore gave its mail to the new user.

**Cause.** `mailrewind-source` named the mailbox by its address alone.

**Fix.** It also has the folder id of INBOX, which a mailbox that replaces another never shares with it.

**Test.** `BackupIT.exportRefusesTheDirectoryOfAnEarlierMailboxWithItsAddress` failed without the fix. `operator/export_mixes_mailboxes_of_reused_address` passes.
