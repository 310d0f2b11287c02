# W17: a rescan lacked input that nothing recorded, and trains Bayes

**Found by** the developers. The sender's local part was a lead of an independent tester (a model), area clients.

This describes 0.3.0. [Scan records](../design/scan-records.md) fix the rest for mail that has one. For other mail the two wider rules below show that
no fix exists, so that is a limit. The gaps of `--rescore` are closed in [session-1](session-1-rescore-ignores-rule-file.md).

With an unchanged rspamd, a rescan moved mail in three cases. Where the header shows the gap, the email now keeps its verdict, and the undo counts it as not rescanned.

| Missing input | Fix | Test in `RescannerTest` |
| --- | --- | --- |
| A Bcc recipient whose settings disabled a rule | Mail of a Postfix or Exim transaction with several recipients, of which only one is known, does not become spam | `emailWithAnUnknownRecipientDoesNotBecomeSpam` |
| An upstream `X-Spam` that rspamd scored and replaced | If spam would become ham and a recorded symbol has disappeared, a second scan with that field tests whether it explains the first | `spamStaysIfARemovedUpstreamFlagExplainsTheFirstScan` |
| The sender's local part before Postfix's `sender_canonical_maps` | `checkSender` compares it too, less the tag, quotes and dots | `localPartThatTheMtaRewroteRejectsTheReply` |

The cases of these tests, the scenario `blind-copy` of `rescan_lacks_unrecorded_input.py`, and `rescan_posts_other_local_part.py` failed without the fix and pass with it.

**Cost.** A rescan does not catch spam that had several recipients if neither the shard nor `To` and `Cc` name a second. An email that leaves Junk takes a second scan
if one of its symbols has disappeared.

## Two wider rules were built and undone

Both passed their tests, and were worse than the bug.

- **An upstream `X-Spam` without extended fields** (scenario `upstream-field`). The milter replaces the field with its own and records no symbol. So the stored bytes
  and today's reply equal those of an email that a faulty rule marked. The wider rule kept the verdict whenever the email was spam with the field. rspamd gives that
  5 points by default, so a corrected rescan would return almost nothing without extended fields, which is rspamd's default.
- **A Bcc recipient besides two known ones** (`rescan_lacks_third_recipient.py`). `Received` shows only that there were several, and a disabled rule looks like a
  new one. The wider rule let no mail with several recipients become spam, which defeated a plain rescan of spam to two local users.

## Bayes training is not fixed

Each row is one request with new text to rspamd 3.4, with `autolearn` on and no `learn_condition`.

| Request | Tokens learned |
| --- | --- |
| Plain | 104 |
| `Flags: no_stat,no_log,no_learn` | 101 |
| `Learn-Type`, `Classifier` and `Deliver-To` with unused values | 100 |
| `Settings` that disable the group `statistics` and both Bayes symbols | 100 |
| `Settings` with `autolearn = false` and the flag `no_stat` | 101 |
| Plain, to the controller | 0 |

A first series showed 0 for the third to fifth row too. That was wrong: without `min_learns`, the classifier had begun to call the text spam already.

Requiring the controller would refuse every released `scanner.url`, and protect only old versions. In the source of 3.11.1 to 4.3.5, `task.c` gives every new
task `RSPAMD_TASK_FLAG_LEARN_AUTO`, and only explicit learning clears it; those versions were not run. No reply shows that it learned. So autolearning, which is
off by default, still needs the manual's `learn_condition`, and `rescan_trains_bayes.py` is an expected failure.
