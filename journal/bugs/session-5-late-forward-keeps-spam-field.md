# session-5: a rescan's late forward is sent as spam

**Found by** an independent tester (a model). Ann forwards to Bob, with Postfix and rspamd set up as the guide says. A wrong weight marks an invoice as spam. After the correction,
`undo run --rescan` forwards it with the faulty scan's `X-Spam: Yes`. rspamd adds 5 points for that field (`SPAM_FLAG`), so an email with 1 point or more
goes to Bob's Junk, or is discarded. Ann keeps a copy. Other sites get the field too. By reading, a further rescan repeats that input and cannot repair it.

**Cause.** `OutgoingContent.createForward` sends the stored bytes. `UserFilterDiffBuilder.addLateForward` decides on the rescanned fields, but the entry
does not record that they replace the stored ones.

**Fix.** The entry names the rescan, and the forward has the header that the filters saw. Storing the fields in the entry was rejected: 10,000 late forwards share one
log command. If the answer has expired with the history, the forward only lacks the scanner's fields.

**Two faults of that fix**, from a tester's leads. An answer replaces every field of a name that rspamd writes, so the forward lost an upstream `Authentication-Results` or ARC set.
It now keeps the stored authentication fields, and gets none from the rescan. A subject that the rescan restored or rewrote was one line of any length, which the forward now folds.
`RescanTest.lateForwardKeepsAuthenticationFieldsAndFoldsLongLines` failed without that.

**Limit.** A forward that its delivery queued is sent as it was received, and so is an email whose header exceeds 1 MiB.

**Tests.** `RescanTest.lateForwardHasTheFieldsOfTheRescan` and `history/session_late_forward_keeps_faulty_spam_field`.
