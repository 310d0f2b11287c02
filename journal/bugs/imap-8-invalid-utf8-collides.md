# Folder names with invalid UTF-8 named one folder (imap-8)

**Found by** an independent tester (a model), area imap.

**How it showed.** `DELETE` of a windows-1251 name that never existed removed another folder with a name of the same length.

**Cause.** `new String(bytes, UTF_8)` turns each invalid byte into U+FFFD.

**Fix.** Folder names are decoded strictly, and refused with `NO [CANNOT]`. Search texts had the same mistake, so one
invalid text matched every other; they get `NO [BADCHARSET]`, which also empties a saved result. A folder that already has
U+FFFD in its name stays reachable under the name that LIST shows.

**Test.** `RefusedCommandTest.folderNameWithInvalidUtf8NamesNoFolder` and `searchTextWithInvalidUtf8MatchesNoOtherText`,
which failed without the fix. `bug-tests/imap/invalid_utf8_folder_names_collide.py` exits with 0 after the fix.
