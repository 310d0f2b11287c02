# Leads from the tests of the operator's tools and the clients

**Found by** independent testers (models). ops-1 to ops-6 are fixed, and each has a file of its own.

**Leads of the area clients, not reproduced by their tester:** `ScanComparison.checkSender`
compares only the domain; `Delivery.decideSmtpReply` may never answer if only some copies get `HEADER_TOO_LARGE`; `QuotaDeferrals` is per front-end. All three were later reproduced and fixed (W17, mail-1, serve-1).
