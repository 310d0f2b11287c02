# W19: INTERNALDATE lost its zone, and ENVELOPE omitted addresses

- **Found by:** the developers, as documented limits. An independent tester (a model), area `imap`, showed the first.
- **Symptom:** after `APPEND` with `01-Jan-2020 23:30:00 -0800`, `SEARCH ON 1-Jan-2020` found nothing. `ENVELOPE` left out the addresses after
  the first MiB of a field name.
- **Cause:** only the instant was stored. The address limit dated from a parser that built the whole list; it now holds one address at a time.
- **Fix:** from feature level 3, the rows of an email and its messages hold the offset if it is not zero, so other rows keep their bytes. `FETCH` and
  `SEARCH` use it, and an export keeps it in the file name for an import. `ENVELOPE` has no limit.
- **Cost:** up to 2 bytes per row. Mail that was appended earlier stays in UTC, because its zone was never stored.
- **Tests:** `LargeDataTest.internalDateKeepsItsZoneInFetchAndSearch` and `envelopeHasTheAddressesAfterFirstMebibyte`, which failed without the
  fix, and `BackupIT` for the round trip. The latter test and the transcript `imap4rev2.imap` had expected the old answers.
  `internal_date_loses_time_zone.py` exits with 0.

## NUL is not a bug

A literal consists of `CHAR8`, which excludes NUL (RFC 9051, section 9), so `BODY[]` must not send one. Replacing it keeps the sizes and offsets right.
The stored email is unchanged, and `BINARY[]` returns it exactly (`LargeDataTest.binaryReturnsTheNulThatALiteralCannotHold`).
