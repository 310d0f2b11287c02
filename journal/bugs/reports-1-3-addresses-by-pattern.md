# reports-1, reports-2, reports-3, assumptions-13: mailboxes and subjects were handled by patterns

Found by an independent tester (a model). Valid mailboxes were refused, `From` could name two authors, and an encoded subject was encoded again.

**Cause.** The compiler and the composer each had their own pattern, and the composer copied the script's text.

**Fix.** `NamedAddress` parses for both, and one method writes a mailbox. It still accepts unquoted special characters in a display name,
because refusing them would disable stored scripts and change their replay. An ASCII subject stays as it is.

**Cost.** Comments in `:from` are not sent.

**Test.** `RelayProtocolTest.replyHasOneValidAuthor` and `subjectIsEncodedOnce`
