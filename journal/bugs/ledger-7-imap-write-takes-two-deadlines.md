# ledger-7: an IMAP write during an undo took two deadlines

- **Found by:** an independent tester (a model). It is the mistake of [census-2](census-2-completion-has-its-own-deadline.md), in IMAP.
- **Symptom:** with an undo open and syncs of 0.8 s, a `STORE` that followed a delivery was answered after 3.2 s (P6). Two campaigns on overloaded cores had such replies after 2.4 to 3.1 s, whose requests were not traced.
- **Cause:** the reply announces the new message, and waited for a second logged write that claims it as `\Recent`, with its own 2 s.
- **Fix:** during an undo, the reply waits for the claim only until 1.5 s after the command's first write began. The claim continues.
- **Cost:** after that timeout, two sessions can both see the message as `\Recent`, which RFC 3501 prescribes in doubt.
- **What remains:** other requests of one command still have their own 2 s: the reads before a write, its further pages, and the fetch that reports the changed flags of a message which no client has been shown.
  A common deadline was not tried: for later pages it would turn slow answers into `BYE` ([upload-time](upload-time-stage-bye-write-deadline.md)).
- **Tests:** `ShardContractTest.writeDuringAnUndoIsAnsweredWithoutItsClaimOfNewMail` and `history/ledger_imap_write_takes_two_deadlines.py` failed without the fix.
