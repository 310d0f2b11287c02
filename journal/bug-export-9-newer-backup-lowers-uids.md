# Restoring a newer backup after an older one lowers UIDs (export-9, open)

**Found by** the second reader (a model) of the fix of export-1.

**How it shows.** An older backup is restored into a new cluster, then a newer one into another. New mail gets lower UIDs there, under the same UIDVALIDITY.

**Cause.** `Importer.chooseReservedUidNext` skips a count that grows with each backup's own age. By reading, that count also reaches its cap after four years, from
when two restores of one backup get the same UIDNEXT. For a backup without `mailrewind-time` that is December 2029.

**No fix has been tried.** Counting from a fixed date would order all restores, but needs a lower rate or a higher cap.

**Test.** `operator/restore_of_newer_backup_lowers_uids` is an expected failure.
