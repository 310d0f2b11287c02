# protocols-11: a rescan posted the sender that Postfix had rewritten

- **Found by:** an independent tester (a model), area `protocols`, with real Postfix and rspamd.
- **Symptom:** an alert from `MAIL FROM:<backup>` scored 1.3, and 3.1 in a rescan with an unchanged rspamd, which moved it to Junk. A sender at an
  internationalized domain also gained points.
- **Cause:** the rescan knows only the LMTP sender, to which Postfix had added its domain, and it posted a domain as its A-label.
- **Fix:** the email keeps its fields, and is reported, if the first scan had no valid sender, or had one at another domain, as after a canonical map or SRS.
  So does an email whose sender is not ASCII. Local parts are not compared, because rspamd removes tags from them. A domain that is too long for ICU no longer
  throws, which would have blocked the rescan.
- **Cost:** those emails are not rescanned.
- **Test:** `RescannerTest.senderThatTheMtaRewroteRejectsTheReply`, which failed without the fix. `rescan_posts_other_sender.py` exits with 0.
