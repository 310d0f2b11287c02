# A rescan with an unchanged rspamd moved mail

**Found by** independent testers (models) in the areas delivery, races and clients, with real Postfix and rspamd. W17 was a
documented limit.

| Bug | How it showed | Fix |
| --- | --- | --- |
| delivery-3 | Authenticated users' mail went to Junk, because Postfix records no login by default | `with ESMTPA` without a login is an unknown client |
| delivery-7 | An email without a blank line got `BROKEN_HEADERS` | The blank line is added, as the milter protocol does |
| delivery-8 | Mail to an exempt Postfix alias went to Junk | The recipient comes from `Received ... for`, `X-Original-To` or `Envelope-to` |
| delivery-16 | Spam returned to INBOX without its upstream `X-Spam-Flag` | Only rspamd's own fields are removed; the others also reach the filter |
| delivery-20 | A rewritten subject broke DKIM | The default prefix is removed; otherwise the email keeps its fields |
| delivery-23 | Exim's delivery fields caused one scan per recipient | They are trace fields |
| clients-1, -2 | Separate transactions shared one request, with the wrong recipients or a header too large for rspamd | The MTA's `Received` field is part of the identity, and recipients are bounded in bytes |
| `spam_header` | With another name than `X-Spam`, all spam returned to INBOX | The name is read from the email: the `Yes` field after rspamd's others |
| W17 | `?` replaced non-ASCII characters, and recipients were cut at 100 | Such an email keeps its fields, and all recipients are posted |

**Cause.** The rescan assumed that removing some field names gives the milter's input, and that `X-Spam: Yes` is its output.

Reading rspamd's milter and rules showed three more cases. `rewrite subject` adds no `X-Spam`, but the rescan did. An email older
than a day gains `DATE_IN_PAST`. The first scan removes an upstream `X-Spam` after scoring it.

**Fix.** `OriginalEmail` reverses what the header shows of the first scan. `ScanComparison` compares the symbols that describe the input
with the stored ones. If the input cannot be rebuilt, no answer is logged, and the delivery is counted and logged as not rescanned.
Everything happens before the answer is logged, so earlier undos replay as before, and no logged field is new.

[Unrecorded input and Bayes training](W17-unrecorded-rescan-input.md) have their own file.

**Cost.** A second scan for an email that becomes spam and has other header recipients, or that has a custom `X-Spam-*` field of
rspamd's. Equal emails of separate transactions no longer share a scan. Some emails that were rescanned now keep their verdict.

**Tests.** `RescannerTest`, `ScanInputTest` and two new cases of `RescanTest`, which failed without the fix.
`RescannerTest` calls new classes, so it could not run
without the fix. The testers' eight scripts in `bug-tests/delivery` now exit 0. `rescan_changes_verdicts_of_unchanged_scanner.py` is
new; its three cases fail on 0.2.0 and pass now. `RspamdRepliesTest` expected `X-Spam` for `rewrite subject`; that case moved to `RescannerTest` with the milter's behaviour.
