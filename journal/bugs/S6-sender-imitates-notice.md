# S6: a sender could give mail the header field of an undo notice

- **Found by:** the developers, who documented it.
- **Symptom:** a search for `X-Mailrewind-Undo` found an outside sender's email, so a client's rule or a help desk could take it for a notice.
- **Cause:** received mail was stored verbatim.
- **Fix:** SMTP and LMTP store a header field `X-Mailrewind-NAME` as `X-Mailrewind_NAME`. One byte changes, so the size stays, and the filter needs no buffer across chunks.
  The fingerprint is that of the received bytes, so a retry through a front-end of release 0.2.0 is still recognized. `APPEND` and imports are unchanged, because they restore real notices.
- **Rejected:** refusing such mail, which would bounce a notice that a user redirects to the help desk.
- **Cost:** a DKIM signature that covers such a field no longer verifies, which matters to a rescan.
- **No fix exists** for the text: a notice is an email, and its words are no secret. Whether a sender may use its `From` address is for the MTA's SPF and DMARC checks.
  The real postmaster, and a user who redirects a notice, send that `From` through the same MTA with no authentication that Mailrewind can check. So a rule
  that refuses or rewrites the imitation does the same to their mail. So it is a limit, and no known issue. `sender_cannot_copy_notice_marks.py` checks what is promised.
- **Test:** `SmtpSessionTest.headerFieldsOfANoticeAreRenamedEvenAcrossChunks`, which failed without the fix. `sender_imitates_notice.py` exits with 0.
