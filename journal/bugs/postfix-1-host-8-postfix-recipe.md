# postfix-1, host-8: the manual's Postfix settings were never run as a whole

**Found by** independent testers (models), except the last two rows.

| Fault | Fix |
| --- | --- |
| `message_size_limit` exceeded `mailbox_size_limit`, so local delivery failed | `mailbox_size_limit = 0` |
| Postfix remembered a deleted mailbox for 31 days, accepted its mail and bounced it | `address_verify_positive_expire_time = 5s` |
| `reject_unauth_destination` came first, so no user could send outbound mail | The two `permit_` restrictions precede it |
| Postfix broke lines above 998 bytes after the scan, which invalidates a scan record | `lmtp_line_length_limit = 0` |

**Cost.** Postfix polls for a verification's result, at best once per second. So each recipient that is not cached takes a second. The first
test with 1,000 remote recipients had reached 507 after 8.5 minutes. A `socketmap` server in the front-end would remove
that delay and the 5 s; it was not built.

**Test.** `RelayGuideIT` takes its settings from the guide's code blocks.
