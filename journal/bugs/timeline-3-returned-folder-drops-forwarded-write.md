# A folder that returns with its UIDVALIDITY forwards no retired UID (timeline-3)

**Found by** an independent tester (a model), before release 0.5.0.

**How it shows.** A repair moves an email out of a folder that the faulty filter had created, and removes the folder. A revert brings both back under the same UIDVALIDITY.
A queued `UID STORE` or `UID MOVE` of the old UID gets OK, has no effect and causes no follow-up notice. Release 0.4.0 gives the folder a new UIDVALIDITY.

**Cause.** Forwarded UIDs are stored by folder id. `FormerFolders.continueFolder` continues the UIDVALIDITY under a new id.

**Test.** `history/timeline_returned_folder_drops_forwarded_write`. Open.
