# client-6, client-7: `SEARCH` and `*` miss a new message, and folder names are not normalized

Found by an independent tester (a model), on 0.4.0. The causes were read, not traced. [Both are fixed](client-6-7-unannounced-messages-and-nfc.md), and the scripts below are their tests.

| | client-6 | client-7 |
| --- | --- | --- |
| Symptom | After another connection's `APPEND`, `SEARCH` and `UID FETCH *` miss the message, and `UID STORE 2:*` marks UID 1 instead. RFC 9051 arguably allows that; the promise to read acknowledged writes does not. | A folder created in decomposed form is not found by a script's `fileinto` in NFC, and a second folder with the same look can be created. |
| Cause | `FolderSearch` includes new messages only by UID, `FolderView.resolveForRead` takes a lone `*` from the view, and `MessageSet.resolveForWrite` does not poll if the set has a `*`. | `FolderNames` normalizes only INBOX. |
| Proposed fix | Announce new messages before those commands. | Refuse a new name that is not NFC in the front-end, so that no replay changes. |
| Script | `client_unannounced_message_is_missed` | `client_decomposed_folder_name_is_accepted` |
