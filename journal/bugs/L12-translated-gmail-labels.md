# L12: unread mail in a translated Gmail export was imported as read

- **Found by:** the developers, as a documented limit. An independent tester (a model), area `races`, showed it.
- **Symptom:** an mbox email with `X-Gmail-Labels: Posteingang,Ungelesen` got `\Seen`, and the import exited with 0.
- **Cause:** Google Takeout marks unread mail with a label in the account's language, and every labelled email without the English one
  counted as read.
- **Fix:** `GmailLanguage` decides the language from the whole file. If it cannot, no email is marked as read, each labelled one is listed,
  and the import exits with 1. The labels are still kept as keywords, so the user can search for them.
- **Sources of the names:** the German, French, Spanish and Czech names for unread mail appear in public bug reports and importers that quote real
  exports. The other names were written by a model from memory, and not checked against an export. Such a language is therefore chosen only
  if its name for unread mail occurs in the file, so a wrong name gives status 1. A wrong name for a star or a draft leaves a keyword instead of a flag.
- **Cost:** listing an mbox file reads each email twice.
- **Test:** `SourceReadersTest.translatedGmailLabelsNeverMarkUnreadMailAsRead`, which failed without the fix.
  `translated_gmail_label_marks_seen.py` exits with 0.

## The rest of L12

- A 27th keyword was fixed with operator-7.
- An import does not update a message that exists. That is right: the user may have changed its flags here since, and a rerun that reset them
  would lose acknowledged actions.
- The export's `syncfs` path has not been tested under power loss. That is a gap in testing, and no failure is known. A file enters `cur` only after the sync.
