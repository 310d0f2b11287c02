# Each page of a command found its folder by name again (races-1, races-5)

**Found by** an independent tester (a model), area races.

**How it showed.** Two RENAMEs during a large DELETE made it destroy a second folder. So did a paused front-end that resumed
after the folder was created again. A large MOVE ended in two folders, with a false COPYUID.

**Cause.** A write of more than 500 messages is one request per page, and each request named the folder.

**Fix.** From feature level 3 on, a page that is not the last returns the id of its folder, and the next request repeats it.
COPY, MOVE and RENAME of INBOX continue into the renamed folder, which equals the order "transfer, then rename". DELETE
stops with BYE if the name has another id: whoever renamed the folder wants to keep it. The other paged commands (STORE,
EXPUNGE, FETCH, SEARCH, purges) already use ids. Until every node runs 0.3.0 the race remains.

**Test.** `PagedWriteTest.deleteSparesAFolderThatTakesItsName` and `transferContinuesIntoItsRenamedDestination`, which
failed without the fix. `bug-tests/races/delete_follows_folder_name.py` and
`bug-tests/races/interrupted_delete_removes_recreated_folder.py` and `bug-tests/races/move_follows_destination_name.py` exit
with 0 after the fix.
