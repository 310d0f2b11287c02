# spamtest-1: a score of 16 of 20 counted as 100%

**Found by** an independent tester (a model). `X-Spam-Level`, `X-Spam-Score` and `X-Rspamd-Score` name no threshold, so they were divided by
15, and the highest ratio counts.

| Option | Result |
| --- | --- |
| Ignore those fields if another has a threshold | A sender's `score=0 required=1000` hides a scanner that writes only asterisks. |
| Take the lowest threshold of the fields with the same whole score | Chosen. A sender cannot lower the result of a scanner that writes its threshold. Against one that writes none, a sender must match the score; those bytes equal a real scanner's. |

The change is `DecodingVersion.RELEASE_0_4`, so earlier undos keep their verdicts. Distrusting every earlier delivery's verdict, as
0.3.0 did, would slow all undos for one retention window. Only filters that may use `spamtest` lose that shortcut.

**Test.** Two new rows of `ExtensionTest.spamTestScalesTheHighestScore` failed without the fix.

**Missed at first.** A second tester (a model) found two gaps:

- SpamAssassin prints 15.96 as `16.0` beside 15 asterisks, which again counted as 100%. A whole score now also matches the one below it.
- Deliveries during the upgrade used the new scale, but a replay assumes the old one below feature level 4. So a rescan could file them as spam with an
  unchanged scanner. They now use their level's scale (`SpamScoreUpgradeTest`). A delivery in flight when the level rises still has the old scale at a position of level 4.
