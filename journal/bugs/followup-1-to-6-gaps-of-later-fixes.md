# followup-1 to -6: gaps in the fixes of imports and slow filters

**Found by** an independent tester (a model), who read those fixes and tried them on clusters. The scripts are `history/followup_*.py`.

| Id | Symptom | Cause | Fix | Test |
| --- | --- | --- | --- | --- |
| followup-5 | **A loss, in no release.** A slow script discarded an email by its `Envelope-to`. A repeat with another value got that cached verdict and a 250. | Results were keyed by the stable fingerprint, which omits fields that a script can test, and stayed for a day. | They are keyed by the exact fingerprint, and a discard is not kept once it is logged. | `FilterSchedulerTest.repeatWithOtherBytesHasAnotherKey` |
| followup-2 | Identical anonymous emails filled a slow mailbox's queue of runs. | A further copy has no fingerprint, so each poll started another run. | Its request id is the key. | `FilterSchedulerTest.requestWithoutAFingerprintFindsItsOwnRun` |
| followup-4 | During an undo, a delivery with a slow script was answered after 28 s. | A report of progress extended every deadline. | It extends none during an undo. The retry gets the result. | `ShardRouteTest.repeatsACallThatIsInProgressForAMinuteExceptDuringAnUndo` |
| followup-1 | An import still took a message with `\Deleted` for the unmarked one. | [The first fix](tools-5-export-has-later-flags.md) missed the shard's check of the source id, and an export's deleted mail. | Both ignore a marked message; the shard only if it is the email's only one. | `aRepeatedImportRestoresAMarkedMessageOnce` |
| followup-6 | The deletion of a script ignored `{"dry_run": true}`. | The route did not read its body. | It does. | Only the script |

**followup-3.** The sender of an email without `Received` and Message-ID leaves during a long filter run and retries on another
front-end. The abandoned call keeps polling, and stores a second copy. Now `Delivery.sendCopy` is cancelled within 100 ms after its sender has left, and the leader
holds a request for at most 1 s; for a large email that was 30 s. A request that is in flight then joins the same run as the retry.
`DeliveryFailureTest.callIsCancelledWhenItsSenderLeaves` shows it.

**Cost.** A retry whose bytes differed ran a slow script again, which caused [audit-5](audit-5-resigned-retries.md).
