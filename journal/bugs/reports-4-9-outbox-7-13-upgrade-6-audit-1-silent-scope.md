# Commands gave wrong answers, or succeeded without effect (reports-4, reports-9, outbox-7, outbox-13, upgrade-6, audit-1, silent-scope)

**Found by** independent testers (models).

| Id | How it showed, and why | Fix | Test |
| --- | --- | --- | --- |
| reports-4 | An import left `~/.sieve` inactive or omitted it, because only `.dovecot.sieve` and `sieve/` were searched. | Every `*.sieve` beside the Maildir is read, and `.sieve` is active. If no script is marked, the import warns. | `ManageSieveIT` |
| reports-9 | `+0100 (CET)` and `date -u` in `en_US` were refused. | Any zone comment, the 12-hour clock and the other English orders are accepted. | `ArgumentsTest` |
| outbox-7 | The socketmap accepted mail for a full mailbox after a bounce: its check looked like a retry by the empty sender. | A check without a transaction is no retry. | `DeliveryTest` |
| outbox-13 | `message trace` showed a user's forward as the site filter's discard, and a refused forward as a second delivery. | It has `site_verdict` and `user_filter`, and the refusal is only an event. | `ManageSieveIT` |
| upgrade-6 | A removed local front-end registered again before it was stopped. | It is stopped first. | `delivery/removed_frontend_returns_as_down.py` |
| audit-1 | The log had an `Audit:` line for each repetition of a request. | A stored result logs none. | `CommandsTest` |
| silent-scope | An undo with a filter committed a cancellation that concerned only mailboxes outside its scope. | `undo run` and the commit refuse it. `undo repair` still accepts it, so a whole repair can be previewed on a few mailboxes. | `OperatorMistakesIT` |
| None | `POST /undo/commit?id=` acted on the only open undo. | An action refuses an empty `id` or `operation_id`. | `RouterTest` |

**Cost.** A scoped trial that is committed must leave out such a cancellation.
