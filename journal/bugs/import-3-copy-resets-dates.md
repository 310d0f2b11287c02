# A copied Maildir was imported with the copy's date (import-3)

**Found by** an independent tester (a model), after `cp -r`.

**Cause.** The date and, without a UID list, the order came from modification times alone.

**Fix.** `MaildirDates` uses the time in the file's name if the modification time is over a minute later and is a copy's. That is so if it is
within an hour of the file's creation, or if all of the folder's files were modified within an hour although their names span over a day.
The second test survives a later `rsync -a`.

| Option | Why not |
| --- | --- |
| Always the name's time | An `APPEND` stores its date as the modification time. Mail that a client once uploaded would get the day of the upload. |
| The earlier of the two | It changes the date of mail that was appended with a future date. |

**Cost.** Listing 100,000 copied files took 5.5 to 5.8 s, against 4.6 to 4.8 s with 0.3.0, in three alternating runs on a busy machine.

**Tests.** `MaildirImportIT.copiedMaildirHasTheOrderAndDatesOfItsFileNames` fails with 0.3.0. `MaildirLayoutTest` has the dates that must stay.
