# outbox-2, outbox-5, ledger-1, ledger-3, restore-outbox: unsent mail reached INBOX on the wrong timelines

Found by an independent tester (a model). Phishing whose forward the relay had refused survived a repair. A refused forward missed INBOX if the site filter had filed a copy,
and lost the site filter's flags. A rejection that ended unsent dropped its email.

**Cause.** A refusal logged an ordinary repeat with the verdict INBOX. That applies exactly if the whole verdict was discard, whatever the reason.

**Fix.** The verb names its action and delivery, and a plan applies it only if that delivery has the action and no target from the
script. The live shard cannot run a plan, so a queued entry stores its *fallback*, and a cutover updates that where the plans differ.
Live writes and replay share `Fallbacks`. Rejections take the same path. A sender's repeat of a refused forward would have been
lost too, because its entry was not queued again; it now logs the verb at once.

| Rejected | Why |
| --- | --- |
| A `Restore` verb | Its message has a new id, so a timeline that delivers to INBOX directly would report a removal and a restoration. |
| Changing the first delivery's verdict in replay | A catch-up has planned that delivery before the refusal arrives. |

Entries of 0.4.0 have no fallback. A refusal derives it from the recorded delivery, and a cutover at level 5 stores one that it changes
(`entryOfTheEarlierLevelGetsTheSiteFiltersInboxTarget`). If the delivery has expired, nothing has its flags. If an undo of 0.4.0 has changed the mailbox
since, the recorded ones may be those of the fault. Such an entry still logs the ordinary repeat. A plan skips it if the delivery has no forward, unless an undo of
0.4.0 has committed since, whose result must stand.

**Open.** `history/outbox_entry_outlasts_undo_of_earlier_release --scenario flags` shows the missing flags. [Using the recorded flags anyway](../patches/delivery-ignore-undos-of-0.4.0.patch)
did not fix it, because only the repair has them, and in `faulty-flags` it brought back a keyword that the repair had removed. The right flags need a plan, which the apply thread cannot run.

**Two forwards of 0.4.0**, a tester's lead. The first was refused before the upgrade, and the user deleted the email from INBOX. A later undo gave the second entry a fallback, because the plan
did not count the ordinary repeat as one, and its refusal returned the email. The plan now does. The last case of `secondRefusalAfterAnUndoReturnsNoDeletedEmail` failed without that.

**Cost.** About 15 bytes in a queued entry, and 32 bytes in each plan for an email without a copy. A rejection that the relay refuses now leaves its email in INBOX.

**Test.** `UnsentMailTest`, and the refusals in `UserFilterUndoTest.randomHistoryLosesNothingAndSendsNothingTwice`, which also passed 120 seeds.
