# wire-2: a rescan counted an MTA's alias as a second recipient

- **Found by:** an independent tester (a model), area clients.
- **Symptom:** with a Postfix alias in `To`, an unchanged rspamd moved mail to Junk that a Bcc recipient had exempted.
- **Cause:** `To` has the address before the MTA's aliases, and LMTP the one after them. Together they counted as two known recipients.
- **Fix:** without `X-Original-To` or `Envelope-to`, the header or the shard's deliveries must name two by themselves.
- **Cost:** spam with one address in `To` and a blind copy for the mailbox keeps its verdict too, and is counted as not rescanned. Nothing that is stored tells
  the two apart: for the alias, rspamd recorded `TO_MATCH_ENVRCPT_ALL`.
- **Left:** an alias that expands to two mailboxes of one shard counts as two, as in the open case of W17.
- **Test:** `RescannerTest.emailWithAnUnknownRecipientDoesNotBecomeSpam` failed without the fix. It had required spam for this very input, and now does so
  with `X-Original-To`. `rescan_counts_alias_as_second_recipient.py` exits with 0.
