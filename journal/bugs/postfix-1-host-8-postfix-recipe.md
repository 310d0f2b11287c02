# postfix-1, host-8: the manual's Postfix settings were never run as a whole

**Found by** independent testers (models), except the last two rows.

| Fault | Fix |
| --- | --- |
| `message_size_limit` exceeded `mailbox_size_limit`, so local delivery failed | `mailbox_size_limit = 0` |
| Postfix remembered a deleted mailbox for 31 days, accepted its mail and bounced it | A `socketmap` listener, which Postfix does not cache |
| `reject_unauth_destination` came first, so no user could send outbound mail | Postfix's default restrictions |
| Postfix broke lines above 998 bytes after the scan, which invalidates a scan record | `lmtp_line_length_limit = 0` |

**Tried first.** `address_verify_positive_expire_time = 5s` left 5 s of backscatter. Postfix also polls for a verification's result, at best once per
second: a test with 1,000 recipients had reached 507 after 8.5 minutes. A policy service could give the exact reply for a full mailbox, but Postfix
would ask it about relay domains and its own aliases too.

**Test.** `RelayGuideIT` takes its settings from the guide's code blocks.
