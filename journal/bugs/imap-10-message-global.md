# BODYSTRUCTURE of message/global broke the IMAP4rev2 grammar (imap-10)

**Found by** an independent tester (a model), area imap.

**How it showed.** The part had no envelope, body structure or line count.

**Cause.** The writer always used the IMAP4rev1 form.

**Fix.** After `ENABLE IMAP4rev2` the part is described like message/rfc822. An encoded one, which is not parsed, is
`application/octet-stream`.

**Test.** The transcript `message-global.imap`, which failed without the fix.
`bug-tests/imap/message_global_lacks_envelope.py` exits with 0 after the fix.
