# clients-6: BODYSTRUCTURE of one email froze IMAP for other users

**Found by** an independent tester (a model), area clients.

**How it showed.** Six sessions fetched the structure of a 45 MB email with 98 nested, similar boundaries. Another user's
NOOP took up to 7.5 s.

**Cause.** The scan compares each line that starts with two hyphens with every open boundary, and never gave up its carrier
thread.

**Fix.** The scan reports its progress at every part and every 64 compared lines, and IMAP yields there when it is due.
The scan takes as long as before.

**Test.** `MimePartTest.scanOfManyHyphenLinesReportsItsProgress`.
