# H18: a search in an email that is all header ended a front-end

**Noted by** the developers as unverified. An independent tester (a model) found no crash at 1 GiB with a plain Subject.

**How it showed.** `bug-tests/limits/header_search_ends_frontend.py`: a 50 MB Subject of encoded words in TIS-620, and one
`SEARCH TEXT`, ended a front-end with a heap of 512 MiB. At 1 GiB it survived.

**Cause.** The search decoded a whole field into one string, through several copies of three times its size. Deliveries
are not affected: they copy at most 1 MiB of a header.

**Fix.** A field is decoded and searched in pieces of 64 to 128 KiB, and the match continues across them. Where a longer
field is cut between two encoded words, the space between them stays, so a phrase across that cut can be missed.

**Test.** `HeaderBlockTest.longValueIsDecodedInBoundedPieces` checks the new method, so it has no failing run. The script
failed before the fix and passes with it.
