# `UndoCyclesIT` failed now and then after pending returns

**Found by** a full test run: an acknowledged `EXPUNGE` in Archive "lacks a verb".

**Cause.** The test was wrong. Unopened misfiled mail that is expunged in Archive now returns, which the history records as a `SetFlags` and a `Move`.
`CycleModel` expected an `Expunge`. Whether a run meets the case depends on where the cutovers fall.

**Fix.** The reference model decides whether each expunge returns the message, and the history must agree in both directions. The workload is unchanged.
A temporary workload with more moves to Archive met the case repeatedly, and passed nine of nine runs. A second reader (a model) found the test as strict as before.

**A second cause of the same message.** A cutover fell between a `STORE \Deleted` and its `EXPUNGE`, and returned the message without the flag. A later undo replayed the
`STORE` and moved the message, which then had `\Deleted` under its new UID only. By the rules, the old UID does not expunge it, but `CycleModel` expected that. The model
now requires an `Expunge` verb exactly if the flag was set under the named UID, and also fails on a verb without that. Omitting expunges, or only delaying them, did not
reproduce it. Writing to half of all stale UIDs of 90 mailboxes, with 30 ms before each `EXPUNGE`, failed one of three runs before the change and none of four after it.
