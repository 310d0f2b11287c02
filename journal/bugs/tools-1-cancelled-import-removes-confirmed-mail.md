# Cancelling an import removed what a later import had confirmed (tools-1)

**Found by** an independent tester (a model).

**How it showed.** A wrong import and then the correct one had an email and a script in common. Cancelling the first removed both.

**Cause.** The second import found them, and logged nothing.

**Fix.** It logs a `SetFlags` without flags, under its own id, for each found message whose import can still be cancelled. That ends rule 13's
revocation.

**What remained.** Scripts, folders and further copies were [fixed later](audit-2-3-6-later-import-relies-on-removed-mail.md).

**Rejected.** Refusing the cancellation while a later import is in force would keep another user's mail readable if the correct source is gone.

**Cost.** A repeated import sends one more request per 256 found messages. The message keeps the first import's flags, and goes to INBOX if only that import created its folder.

**Tests.** `FamilyLinksTest.emailStaysWhileAnImportThatFoundItIsInForce`; `history/tools_cancelled_import_removes_mail_of_other_import.py`.
