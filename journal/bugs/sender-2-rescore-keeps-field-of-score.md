# sender-2: a rescore keeps a field that a rule derived from the faulty score

**Found by** an independent tester (a model). A local `idempotent` rule adds `X-Quarantine` above a score, and the site filter tests it. After the weight is corrected, `undo run --rescore` leaves the email in Junk,
unless the sample includes it.

**Cause.** `check_result_read` in `record.lua` ignores reads of the final result, and `classify_field` retains such a field unless its name begins with `X-Spam` or `X-Rspamd`.

**Fix.** A read of the final result by the site's code counts too, if any of its files names a function that changes header fields. Watching only the changes would miss a rule that added
nothing at the first scan, and counting every read would end rescoring for a site that merely logs scores.

**Tests.** Only `history/sender_rescore_keeps_field_of_faulty_score`.
