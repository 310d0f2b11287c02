# A rescan logged text of an email's header

- **Found by:** a model that followed the lead that a failed command's exception may quote mail (ACC-6).
- **Symptom:** without rspamd's extended fields, the log had `the first scan found [RCVD_COUNT_CONFIDENTIAL]`, from the sender's own `X-Spamd-Result`.
- **Cause:** two reasons for keeping a verdict quoted the header: that symbol, and the name of the field that was taken for the milter's.
- **Fix:** they name only the scanner's reply and fixed text.
- **Test:** `RescannerTest.reasonForAKeptVerdictQuotesNoHeaderText` failed with either quotation. `rescan_logs_header_text.py` exited with 1, and now with 0.

**The lead itself was not reproduced.** The concatenated exception messages of the shard, store and model hold ids, sizes, addresses and folder names.
A cluster at the level `debug` got 500 deliveries and 1,350 IMAP commands, with a marker in malformed fields and arguments, under a filter that
uses the subject as a folder and a flag. A trace, an undo and an export followed. No log had the marker or an error. The message of a library's exception
that some future bug causes is still logged unchanged.
