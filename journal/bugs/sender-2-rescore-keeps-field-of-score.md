# sender-2: a rescore keeps a field that a rule derived from the faulty score (open)

**Found by** an independent tester (a model). A local `idempotent` rule adds `X-Quarantine` above a score, and the site filter tests it. After the weight is corrected, `undo run --rescore` leaves the email in Junk,
unless the sample includes it.

**Cause.** `check_result_read` in `record.lua` ignores reads of the final result, and `classify_field` retains such a field unless its name begins with `X-Spam` or `X-Rspamd`.

Open. `tests/bug-tests/history/sender_rescore_keeps_field_of_faulty_score.py` shows it.
