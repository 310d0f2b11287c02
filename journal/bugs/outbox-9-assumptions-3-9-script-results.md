# outbox-9, assumptions-3, assumptions-9: a user's script gave the wrong result

Found by an independent tester (a model). Each has its own cause.

| Id | Showed as | Cause | Fix |
| --- | --- | --- | --- |
| outbox-9 | The script did not run on mail whose site folder is missing. | The chain compared the target's name. | From feature level 5 it resolves the folders first, and records a result that differs. Replay resolves with the plan's folders. |
| assumptions-3 | Postfix's flag `D` disabled all forwards. | Its `Delivered-To` counted as a loop. | One such field between the first two `Received` fields is ignored. |
| assumptions-9 | `ereject` sent a disposition notification. | It compiled to `reject`. | It sends a delivery status notification. |

**Cost.** One folder test for each site target other than INBOX, in mailboxes with scripts.

**Test.** `UserFilterDeliveryTest.scriptRunsOnMailWhoseSiteFolderIsMissing` and `forwardingLoopEndsInInbox`; `RelayProtocolTest.erejectSendsADeliveryStatusNotification`
