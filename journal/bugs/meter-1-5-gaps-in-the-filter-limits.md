# meter-1 to meter-5: gaps in the first fixes of slow filters

**Found by** an independent tester (a model), who tested the [fixes](../design/filter-resources.md) of stress-3 and stress-7.

| Bug | How it showed | Cause | Fix |
| --- | --- | --- | --- |
| meter-1 | A transaction for several slow mailboxes never got 250 | A result was dropped once its copy was stored, so each retry ran some script again | It stays, unless it is outdated or the email is anonymous |
| meter-4 | An email whose retries have a new signature was never accepted | Only a retry with the same fingerprint could get a result that took over 2 s | The leader's refusal says that it is still working, and the front-end then asks again for up to a minute |
| meter-3 | After four aborted undos, no undo made progress | A replay checked for cancellation by the bytes that it read, and a script reads none | `ScriptWork` checks by steps, and the node's warnings name the mailbox |
| meter-2 | `:is` with a numeric key of 190,000 digits stalled the request pool | Only the value's length counted | The key's length counts for each value |
| meter-5 | Empty fields did the same through a site filter's `:matches` list | An empty value counted no step per key | It counts one |

Two leads are fixed too. Three body transforms on an email of 8 MB exceeded the first memory limit, 6 times its size. A run that
began below feature level 5 could be logged above it.

**Cost.** A mailbox can hold four of a sender's connections for a minute; its further small emails are deferred after 2 s, so that it
cannot take all of an MTA's connections. One comparison cannot be cancelled, and takes up to 10 s.

**The rest of meter-4,** an email whose retries differ and whose filters take over a minute, is fixed with [audit-5](audit-5-resigned-retries.md).

**Tests.** `ShardRouteTest`, `StepCountTest`, `UserScriptTest.severalBodyTransformsFitTheMemoryLimit`, and in `UserFilterLimitTest`
`repeatOfAStoredEmailGetsTheResultOfItsLongRun` and `stoppedReplayCancelsTheScript`.
