# A restore omits mail, or picks the wrong folder (helpdesk-1 to -5)

**Found by** an independent tester (a model), before the release, in the fixes of rules-2 and rules-6.

| Id | How it shows | Cause |
| --- | --- | --- |
| helpdesk-1 | Deleted, unshown mail does not return, although the repaired timeline has it: a repair discards only its delivery to an alias, a second repair keeps a sender's repeat, or a later cancellation changes `mailboxexists`. | `RepairedDiscards` takes an email's first changed delivery for all of them, compares later ranges with the email's id instead of the delivery's position, and ignores cancellations. |
| helpdesk-2 | Mail of a cancelled import, which a later import has too, returns to Junk. | The confirmation does not clear `RemovalHistory.uploadCutoversByEmail`. |
| helpdesk-3 | A cancelled client's altered upload returns to INBOX beside the original, while the guide says Junk. | An upload with a source stands for that source, whatever its bytes. |
| helpdesk-4 | Discarded phishing returns to INBOX after the revert of any earlier undo. | `RepairedDiscards` drops all later discards at a revert. |
| helpdesk-5 | A restore of several pages returns an email to a deleted folder, and omits its last removal: 72,892 of 140,000 messages with a heap of 256 MiB. | Pages go by folder name, and `RestoreSelection.selectRemovals` skips the last removal once the operation has restored the email anywhere. |

**Tests.** `history/helpdesk_*.py`.
