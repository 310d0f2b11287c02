# W17: a rescan lacked input that nothing recorded, and trains Bayes

**Found by** the developers. The sender's local part was a lead of an independent tester (a model), area clients.

With an unchanged rspamd, a rescan moved mail in three cases. Each email now keeps its verdict, and the undo counts it as not rescanned.

| Missing input | Fix | Test in `RescannerTest` |
| --- | --- | --- |
| A Bcc recipient whose settings disabled a rule | Mail of a Postfix or Exim transaction with several recipients never becomes spam | `emailBecomesSpamOnlyIfTheMtaRecordedItsRecipient` |
| An upstream `X-Spam` that rspamd scored and replaced | If spam would become ham, a second scan with that field tests whether it explains the first | `spamStaysIfARemovedUpstreamFlagExplainsTheFirstScan` |
| The sender's local part before Postfix's `sender_canonical_maps` | `checkSender` compares it too, less the tag, quotes and dots | `localPartThatTheMtaRewroteRejectsTheReply` |

These tests, both scenarios of `rescan_lacks_unrecorded_input.py`, and `rescan_posts_other_local_part.py` failed without the fix and pass with it.

**Rejected:** an earlier rule kept the verdict only if a recipient was certainly unknown and no symbol was new. A disabled rule looks like a new one, and
two known recipients do not exclude a third.

**Cost.** A rescan no longer catches spam that had several recipients. Without extended fields, it returns an email from Junk only if that would be ham even
with an upstream flag, which rspamd scores with 5 points by default. An email that leaves Junk takes a second scan if one of its symbols has disappeared or it has
no extended fields. The emails of `RescanTest`, which counts requests, therefore have an `X-Spamd-Result` now.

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
