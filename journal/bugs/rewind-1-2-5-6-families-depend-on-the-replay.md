# A family depended on what one replay had read (rewind-1, -2, -5, -6, edition-live, same-second)

**Found by** independent testers (models).

| Id | How it showed | Cause | Fix |
| --- | --- | --- | --- |
| rewind-1, -2 | A cancelled import stayed in Junk, or `undo verify` failed. | Rule 13 asked for the family's first email, which depends on the start. | It asks whether the live mailbox had equal, unrevoked bytes at the import. Every replay knows that. |
| rewind-5 | A commit after a preview kept a cancelled upload. | A Message-ID's live emails were listed once per cached replay. | Each new `Append` lists them again. |
| rewind-6 | `undo verify` failed after the cancellation of an upload without a Message-ID. | Only the verification compared it with unaffected mail. | One scan of the email rows finds the live ones with its body size. |
| edition-live | A forwarded deletion returned an email beside its edited upload. | Live writes followed only equal bytes, and replay only the sources after its start. | Both read the source from the retained `Append` (`FamilyFinder.findSourceId`). |
| same-second | Deleting one delivery kept another against the repair. | Their `Received` fields were equal. | Equal first fields do not link two deliveries. |

**Rejected.** Recording the link when the verb applies needs a digest of each candidate on the apply thread, and helps no history of 0.4.0.
A unique id in `Received` would change every email, and help none that is stored.

**Cost.** A cancelled import also removes an email that the user had deleted before the import. Replaying an upload, or older mail, without a Message-ID scans the
mailbox's email rows once, and compares with the latest 1,024 of that size. A source stops linking when its `Append` expires.

**Tests.** `FamilyLinksTest`, and the scripts of these ids.
