# A rescan drew conclusions from symbols that the first scan had skipped

**Found by** an independent tester (a model) in the area backup, in the fix of delivery-16. backup-6 was a regression of that fix.

**Cause.** rspamd skips its remaining rules above the highest threshold, so a spam result can lack any symbol.

| Bug | How it showed | Fix |
| --- | --- | --- |
| backup-5 | Without `SPAM_FLAG`, an upstream `X-Spam-Flag` counted as rspamd's, and spam returned to INBOX | Only a reply can show that the field is rspamd's |
| backup-6 | Without `FORGED_RECIPIENTS`, the inputs seemed to differ, and good Bcc mail stayed in Junk | A symbol's absence counts only in a scan that found no spam |
| backup-7 | An upstream `X-Spam-Level` was hidden from the filter | That field and `X-Spam-Status` are rspamd's only if they show the first score, or the reply names them |

**Not fixed.** rspamd removes an upstream `X-Spam: Yes`. If the stored result has no `SPAM_FLAG` for it, because the scan ended early or
extended fields are off, nothing records that it existed, and the rescan scores 5 points too few.

**Tests.** Three new cases of `RescannerTest`; two of them failed without the fix, and the third guards rspamd's own fields. The tester's
three scripts in `bug-tests/delivery` now exit 0.
