# W16: header padding hid a field from the filter

- **Found by:** the developers, as a documented limit. An independent tester (a model), area `limits`, showed it.
- **Symptom:** with 600 KB of other fields before `X-Spam: Yes`, an email went to INBOX instead of Junk.
- **Cause:** tests see 512 KiB of a header block, which bounds the objects that one email can produce.
- **Fix:** the leader refuses an email if a field that the active filter may test ends beyond that size, and the sender gets 552.
  Nothing is logged, so it needs no feature level. A front-end of release 0.2.0 answers 451.
- **Rejected:** a higher limit only moves the threshold, and the index needs up to 32 bytes per byte of header. Refusing in the front-end,
  whatever the filter, was built first; it bounced mail that no filter could misjudge.
- **Cost:** such an email is bounced.
- **What remains:** an undo or `filter test` sees 512 KiB of an email that was accepted before this fix, or under a filter that did not test that field.
  Replay reads header fields from columns and from a stored block of at most 1 MiB, and cannot refuse mail that has had its 250.
  `header_padding_evades_repair.py` shows it.
- **Tests:** `ShardHostTest.emailWithAFieldThatTheFilterWouldNotSeeIsRefused` and
  `DeliveryFailureTest.onlyALargeHeaderMakesAnExceededLimitPermanent`, which failed without the fix. `header_padding_evades_filter.py` exits with 0.

## The rest of W16

The race of `duplicate` was fixed with delivery-11. The other two are what the RFCs require. Too many folders or an invalid variable are runtime
errors, after which RFC 5228 2.10.6 keeps the email in INBOX. RFC 4790 9.1.1 ranks a value without a leading digit, such as -2.1, as infinity.
