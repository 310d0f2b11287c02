# preview: a commit could differ from its preview without saying so

- **Found by:** a model that read the project's records.
- **Symptom:** an overlapping undo committed after the preview, or a stopped shard committed on its return. The report still looked current, and the committed undo showed no trace of either.
- **Cause:** the coordinator recorded neither. The commit's summary replaced the replay's list of unavailable shards.
- **Fix:** from feature level 5, an undo records the overlapping undos that were committing after its last replay began, and the shards that this replay omitted.
  The status, the report, the commit's prompt and the console show them as `preview_warning`, before and after the commit. The test goes by scopes, so it can warn although no mailbox differs.
- **Rejected:** refusing the commit until another replay. The helpdesk's undos could then starve a cluster-wide one, and scripts that commit two undos in turn would fail.
- **Cost:** two fields of the coordinator's state.
- **Tests:** `ConcurrentUndoCommandsTest.commitOutdatesOverlappingPreviewsUntilTheirNextReplay` and `committedUndoNamesTheShardsThatItsPreviewOmitted`.
