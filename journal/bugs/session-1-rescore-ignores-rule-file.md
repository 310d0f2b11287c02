# session-1, W17: only the sample could show that a rescore differed from a scan

**Found by** an independent tester (a model), and the last two by the developers. In each case `undo run --rescore` committed a wrong verdict, unless the sample included the email.

| Case | Cause | Fix |
| --- | --- | --- |
| A rule in a file that `modules` loads was narrowed. | `rules_digest` covered only `rspamd.local.lua` and `lua.local.d/*.lua`. | It covers the Lua files below the configuration and rules directories, those of `modules` and of each symbol's callback, and those that the site's code loads. |
| `force_actions` or a local rule acted on the score, which a new weight changed. | A rescore runs no check, and only an effect at the first scan was recorded. | A scan records no symbols if such code reads the result before it is final. The stack tells that code from stock modules such as `greylist`, which a rescan skips. |
| A map that rspamd downloads from the site's own server changed. | The digest left out every remote map. | It leaves out only those of rspamd.com. |

**Limit.** A rescore by definition keeps the first scan's answers from DNS, statistics and rspamd.com. A
file outside those directories that is loaded before the module counts only if it registers a callback.

**Cost.** With `force_actions`, a rescore scans every email. Mail that the earlier module recorded is scanned.

**Tests.** `RelayGuideIT.rescoreScansAfterALuaRuleHasChanged` and `rescoreScansAnEmailWhoseScoreARuleHasRead`, and `history/session_rescore_ignores_changed_rule_file`.
By hand, with the whole stock configuration of rspamd 3.4: a scan still recorded its symbols, and a changed HTTP map changed the digest alike in two workers. No later rspamd was run.
