# bounds-2, -3, -5: regressions from the fixes of W16, serve-1 and W17

**Found by** an independent tester (a model), area bounds. Each test failed without its fix, and each script exits with 0.

## bounds-2

- **Symptom:** a second undo moved an email with 600 KB of `Cc` back to where the faulty filter had put it (`header_fallback_reverts_earlier_repair.py`).
- **Cause:** the fallback was the delivery's recorded verdict, whatever earlier repairs had decided.
- **Fix:** the replay leaves out the latest repair until one can evaluate the email. A discard still becomes INBOX.
- **Test:** `LargeHeaderReplayTest.testedFieldsAboveTheLimitKeepTheVerdictOfAnEarlierRepair`.

## bounds-3

- **Symptom:** a mailbox with room answered 452 once an earlier leader led again (`returning_leader_revives_deferral.py`).
- **Cause:** that replica kept the deferrals that another leader had outlasted.
- **Fix:** a replica clears them when it starts to lead.
- **Test:** `RecipientDeferralTest`.

## bounds-5

- **Symptom:** a corrected rescan left mail from googlemail.com in Junk (`rescan_skips_googlemail_sender.py`).
- **Cause:** rspamd reports that domain as gmail.com, which counted as a rewritten sender. So did a local part with a comma.
- **Fix:** both domains are equal, and the reported sender begins after the domain of `From`.
- **Test:** `RescannerTest.scannersSpellingOfTheSenderIsNoRewriting`.
