# undo-1, delivery-4: a repeat was replayed with the first transaction's header

- **Found by:** two independent testers (models), areas `undo` and `delivery`.
- **Symptom:** an email came first for an alias, which the filter discards by `Received` or `Envelope-to`, and then for the main
  address. An undo that kept this rule removed the delivered message. `filter test` predicted the same discard.
- **Cause:** only the first transaction's bytes are stored, and replay filtered the repeat on them.
- **Fix:** from feature level 3 every repeat's `Deliver` records its header block as its own prefix and the length of the suffix that it
  shares with the stored one. That needs no list of field names, and no parsing on the apply thread. Repeats without a live effect
  record it too, because a repair can discard the first delivery. Replay, rescans and `filter test` use it.
- **Old records, and prefixes above 16 KiB:** under rules version 3, a script that can test a per-transaction field cannot replace such
  a repeat's verdict with discard. It can still file it elsewhere by the first header.
- **What failed:** deciding "can test" by `SieveScript.findHeaderNames`. It is null for every script with `duplicate`, `spamtest` or
  `body`, so those could not discard any old retry; the property test showed it. The script's text is searched instead.
- **Not changed:** the user reads the first transaction's trace fields, since an email's bytes never change.
- **Cost:** one header read per repeat on the apply thread, and about 200 bytes in its record.
- **Tests:** `RepeatReplayTest`, five of whose six cases failed without the fix; `UndoPropertyTest` now gives repeats other headers.
  `repeat_refiltered_with_first_headers.py` and `replay_filters_repeat_with_first_header.py` exit with 0.
