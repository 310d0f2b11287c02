# imap-7, delivery-12, delivery-13, delivery-15, W3, clients-7, clients-8: emails were decoded wrongly

**Found by** independent testers (models), areas imap, delivery and clients. W3 was a developers' note.

| Bug | How it showed | Cause and fix |
| --- | --- | --- |
| imap-7, delivery-12 | With `boundary*0=`, IMAP showed one empty part and `body` tests saw nothing | Parameters were looked up by their exact name. `boundary` and `charset` now join and decode RFC 2231 sections. |
| delivery-13 | `MAIL FROM:<"spammer"@...>` evaded `envelope` rules | The raw text was split. The local part is now unquoted, also in a recipient's tag, and `:all` has only the quotes that it needs. |
| delivery-15 | `body :contains ""` held for an email that is only a header | Such an email now has no value. |
| W3 | SEARCH and `body` tests missed UTF-7 text | The converter for encoded words now also streams bodies. |
| clients-7 | Text labelled cp932, cp949 or macintosh was not found | The JDK gives these labels to IBM code pages, or lacks them. A table maps eleven such labels. |
| clients-8 | The null sender had the count 1; whitespace in an encoded word was compared; `&#00000119;` was not decoded | Each is corrected. |
| clients-8 | `\<word\>` was accepted and matched angle brackets | A new script is refused, with the advice to use `\b`. Reading it as a word boundary would silently change stored filters that follow RE2's documented syntax. |

**Earlier undos.** Committed repairs are evaluated again in every later replay, so `DecodingVersion` names each release's
behaviour, and a repair of rules version 1 or 2 keeps that of 0.2.0. It takes no shortcut through recorded verdicts, which
may come from the new decoding. Live delivery always uses the latest decoding: its verdict is logged, and recorded verdicts
are trusted only from feature level 3, when every node has this release. Switching at the level instead would leave
deliveries that were filtered just before the rise and logged after it.

**Not changed.** Notices decode subjects as 0.2.0 does, because the apply thread writes them into follow-up notices.

**Tests.** `DecodingVersionTest` checks each case under both versions, so it also shows the old behaviour failing.
`MimePartTest` covers the boundary and the UTF-7 stream, and `ReplayShortcutsTest` a repair of each rules version.
The last failed with the version fixed to the latest. The six scripts were run again and pass; that of clients-8 now expects
the refusal of `\<`. W3 has no script.
