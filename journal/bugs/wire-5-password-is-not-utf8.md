# A password that is not UTF-8 was rejected (wire-5)

**Found by** an independent tester (a model), area clients.

**How it showed.** An imported hash of an ISO-8859-1 password never verified.

**Cause.** `LOGIN` and `AUTHENTICATE PLAIN` decoded the password as UTF-8, and each invalid byte was hashed as U+FFFD.

**Fix.** The verification, its cache, the throttle and the rehash use the client's bytes. The verification gets a copy, because
`Crypt.crypt` zeroes its argument, and the rehash would then store a hash of zeros.

**Tests.** `ConnectionTest.passwordIsVerifiedAndRehashedAsBytes` failed without the fix. `latin1_password_is_rejected.py` passes.
