# Two exports could write to one directory

**Found** on a list of untested leads, whose author is not recorded.

**How it showed.** A second `mailbox export` ran to its end in the middle of a first. No damaged backup was reproduced.

**Cause.** Nothing excluded it. Both use the same temporary names, each deletes the other's temporary files, and each assigns keyword letters by itself.

**Fix.** An export holds an operating system lock on `mailrewind-lock`, which ends with its process. A second one exits with 1.

**Cost.** An export fails on a file system without locks.

**Test.** `BackupIT.exportRefusesTheDirectoryOfARunningExport` failed without the fix.
