# witness-2, -4, -5, -7: Wrong answers from the state of an IMAP session

An independent tester (a model) found all four. `StaleSessionTest` has a test for each.

| Id | Symptom | Cause | Fix |
| --- | --- | --- | --- |
| witness-2 | A write to `N:*` hit an older message instead of an unannounced one. | The session polled only if N was at least UIDNEXT. | It polls if N exceeds the view's last UID. |
| witness-5 | After another `SELECT`, a UID range moved a repaired email whose expunge had been reported. | Each `SELECT` discarded the reported expunges. | `ReportedExpunges` keeps them for 64 folders. |
| witness-7 | `SEARCH NOT 2:*` matched an unannounced message. | `*` came from the old view, the candidates from the new one. | A search with `*` as a sequence number covers only announced messages. |
| witness-4 | Alternating `DELETE` commands for two repaired folders were always refused. | The session recorded one refused name. | It records each. |

The fixes cost one more read for such a write to `N:*`, and memory that counts towards the session's state.

What a session learned only from a `FETCH`, `SEARCH` or `QRESYNC` still ends with the selection. The listed range cannot be kept as it is,
because it also covers UIDs that existed then and were retired later.
