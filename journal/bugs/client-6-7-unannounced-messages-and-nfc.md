# `SEARCH` and `*` ignored new mail, and folder names were not NFC (client-6, client-7)

**Found by** an independent tester (a model).

| Id | How it showed | Cause | Fix |
| --- | --- | --- | --- |
| client-6 | After another connection's `APPEND` of UID 2, `SEARCH` missed it, `UID FETCH *` returned UID 1, and `UID STORE 2:*` marked UID 1. | They resolved against the view without announcing new messages. | Every search announces them. A read of a lone `*`, and a write to `N:*` with an unannounced N, poll first. |
| client-7 | `CREATE` accepted a decomposed name, which a script's `fileinto` then missed. | Nothing checked the form. | The front-end refuses a new UTF-8 name that is not NFC (RFC 9051 5.1), so no replay changes. |

**Left as it is.** A write to `1:*` or `*` keeps the view's value, since it could otherwise delete mail that its client has never heard of. `UID FETCH N:*`, the most frequent
command of a synchronization, gets no extra round trip: it returns the new messages, and may also return the previous last one. Modified UTF-7 names stay unchecked,
because IMAP4rev1 allows them and a synchronizer could not create its folders otherwise.

**Cost.** One more read for those two kinds of set.

**Tests.** `StaleSessionTest.commandReachesAMessageThatWasNotAnnounced`, the transcript `imap4rev2.imap`; `history/client_unannounced_message_is_missed.py`, `history/client_decomposed_folder_name_is_accepted.py`.
