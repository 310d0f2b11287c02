# W16: header padding hid a field from the filter

- **Found by:** the developers, as a documented limit. An independent tester (a model), area `limits`, showed it.
- **Symptom:** with 600 KB of other fields before `X-Spam: Yes`, an email went to INBOX instead of Junk.
- **Cause:** tests see 512 KiB of a header block, which bounds the objects that one email can produce.
- **Fix:** the leader refuses an email if a field that the active filter may test ends beyond that size, and the sender gets 552.
  Nothing is logged, so it needs no feature level. A front-end of release 0.2.0 answers 451.
- **Rejected:** a higher limit only moves the threshold, and the index needs up to 32 bytes per byte of header. Refusing in the front-end,
  whatever the filter, was built first; it bounced mail that no filter could misjudge.
- **Cost:** such an email is bounced.
- **Tests:** `ShardHostTest.emailWithAFieldThatTheFilterWouldNotSeeIsRefused` and
  `DeliveryFailureTest.onlyALargeHeaderMakesAnExceededLimitPermanent`, which failed without the fix. `header_padding_evades_filter.py` exits with 0.

## In an undo

An undo cannot refuse mail that was accepted by an earlier release, or under a filter that did not test the field. It saw 512 KiB, and so did `filter test`.

- **Fix:** from rules version 3, `FilterEvaluator` reads such an email's whole header and gives the script only the fields that it may test. `spamtest` and
  `duplicate` now declare their fields, so they no longer count as testing all, in live delivery too. The shortcut for edited filters skips these emails.
- **Limit:** if the tested fields themselves exceed 512 KiB, the script does not run. Evaluating them would take up to 1.6 GB, so any sender could make a
  mailbox fail every later undo. A script that takes a field's name from a variable may test all.
- **Cost:** one read of the whole email, with the memory reservation of a `body` test.
- **Tests:** `LargeHeaderReplayTest`, which failed without the fix. `header_padding_evades_repair.py` exits with 0.

## Tested fields above the limit

- **Symptom:** such an email counted as a runtime error and went to INBOX. So a repair with an unrelated rule took spam out of Junk.
- **Fix:** the delivery keeps its recorded verdict, in an undo and in `filter test`, and the replaying node logs it. A recorded discard still becomes INBOX,
  because the faulty filter may have caused it. `undo report` at first omitted the unchanged ones, and now counts and lists them as `header-too-large`.
  The Java test below failed without that too.
- **Tests:** `LargeHeaderReplayTest.testedFieldsAboveTheLimitKeepTheRecordedVerdictUnlessItDiscards` and `header_padding_evades_repair.py --tested`.
  Both failed without the fix and pass with it.

## The rest of W16

The race of `duplicate` was fixed with delivery-11. The other two are what the RFCs require. Too many folders or an invalid variable are runtime
errors, after which RFC 5228 2.10.6 keeps the email in INBOX. RFC 4790 9.1.1 ranks a value without a leading digit, such as -2.1, as infinity.

## Removing the limit was tried, and is worse

With `MAX_HEADER_BYTES` at 64 MiB, one test of `Cc` ran on a header of that field alone. One run each, on a loaded machine. The key of `:regex` was
`[a-z0-9.@, ]{1,64}@(spam|junk)[.]example`, and each field had 846 bytes.

| Header | `:contains` | `:regex` | Metered memory |
| --- | --- | --- | --- |
| 512 KiB (cold) | 0.3 s | 1.9 s | 16 MiB |
| 8 MiB | 0.04 s | 23 s | 256 MiB |
| 48 MiB | 0.1 s | 137 s | 1,536 MiB |

A streaming evaluator would save the memory, but not the time, which is the matcher's and cannot be cancelled. Any sender could then add minutes to every
later undo with each email that no active filter has tested. So a limit must exist. The repaired filter also has no verdict to find: at delivery it would have
refused the email. The case is listed under the limits, and the undo reports each such email. `limits/large_tested_fields_keep_faulty_verdict` shows it.
