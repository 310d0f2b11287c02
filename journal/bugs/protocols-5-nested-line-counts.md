# BODYSTRUCTURE of a nested email stalled a front-end (protocols-5)

**Found by** an independent tester (a model), area clients.

**How it showed.** 16 sessions fetched the structure of a 50 MB email inside 99 levels of message/rfc822. Another user's NOOP took
up to 6 s.

**Cause.** Each level counted the lines of the whole email, without giving up its thread.

**What failed.** Counting in slices of 1 MiB, with a pause between them, still left NOOPs of 2 to 3 s whenever some sessions
counted while others loaded the email. Pacing the loading too did not change that. The machine had more load than cores, and the
reason was not established.

**Fix.** A part adds its children's counts, so each byte is read once. The writer gives up its thread between parts, and so does
each read of a piece of an email.

**Test.** `MimePartTest.nestedPartsCountEachLineOnce` failed without the fix, and the fuzzer compares each count with a plain one.
`limits/nested_line_counts_stall_frontend` exits with 0; its slowest NOOP took 0.14 s.
