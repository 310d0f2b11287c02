# An encoded MD5-crypt hash was refused

**Found by** an independent tester (a model), area manual.

**How it showed.** `mailbox create` refused the output of `doveadm pw -s MD5.B64` and `MD5.HEX`.

**Cause.** The scheme `MD5` means MD5-crypt if its value starts with `$`, which was tested before decoding.

**Fix.** An encoded value that is longer than an MD5 digest is MD5-crypt.

**Test.** The `MD5.HEX` case of `PasswordHashesTest.verifiesDovecotHashes` failed without the fix.

Its id is mail-3, and its script is `encoded_md5_crypt_hash_is_refused.py`.
