# An mbox import dropped Dovecot's flags below a stale `X-Mozilla-Status` (backup-8)

**Found by** an independent tester (a model), in the area backup, while it checked the fix for operator-13.

**How it showed.** An email began with `X-Mozilla-Status: 0000`, and had Dovecot's `X-UID`, `Status: RO` and `X-Status: AF`.
It was imported without flags. Also, a sender's `X-Gmail-Labels: Starred` below `Received` set `\Seen` and `\Flagged`.

**Cause.** The fix for operator-13 let a leading field of Thunderbird or Takeout decide alone, although such a field stays
in an email that is uploaded to another server. Labels counted wherever their field was.

**Fix.** Beside Dovecot's `X-UID`, or mutt's `Content-Length` with a well-formed `Status` or `X-Status`, the message gets the
flags of both programs. It gets `\Deleted` only if both set it, so a sender's field still deletes nothing below a leading
field. Labels below `Received` give no flags, keywords or warning.

**Cost.** The header does not show which program wrote last. In such an email, a flag that only one program cleared stays
set, and a message that only one marked as deleted is imported without `\Deleted`.

**Test.** Nine new cases of `SourceReadersTest.onlyTheMailClientsFieldsSetFlags`. Five failed without the fix; the other
four limit the new rule. `bug-tests/operator/mbox_import_ignores_dovecot_flags.py` and the script of operator-13,
`mbox_sender_header_marks_deleted.py`, exit with 0.
