# The admin API ignored some bodies, and `set-password` changed its input

**Found by** an independent tester (a model) in the area tools.

| Bug | How it showed | Cause and fix |
| --- | --- | --- |
| tools-7 | `DELETE /mailboxes/A` with `{"dry_run": true}` deleted the mailbox | Changes without fields never parsed the body. Each now refuses any field. |
| tools-8 | A password with a byte order mark, or in Windows-1252, did not log in | The reader kept U+FEFF and replaced malformed bytes. It now drops the mark and refuses other encodings. |
| No id | `notice set --domain ""` changed the cluster's wording | An empty parameter counted as absent. The notice's scope now refuses it. |

**Tests.** `AdminRetryIT.unknownBodyFieldIsRefused` and `emptyNoticeScopeIsRefused`, and
`CommandLineTest.passwordInputIsStrictUtf8WithoutAByteOrderMark`. `request_body_is_ignored.py` and
`set_password_keeps_byte_order_mark.py` now exit 0.
The Java tests failed without the fix.
