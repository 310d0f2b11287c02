# mail-3: Dovecot's `{MD5.B64}` and `{MD5.HEX}` hashes were refused

- **Found by:** an independent tester (a model), area clients.
- **Symptom:** `mailbox create` rejected a passwd file with such a line from `doveadm pw`.
- **Cause:** `MD5` names both MD5-crypt and a plain digest, and the parser told them apart before decoding the value. It decodes first for `CRYPT`.
- **Fix:** it matches the decoded value against the whole syntax of MD5-crypt, because a digest can begin with `$`.
- **Tests:** two cases of `PasswordHashesTest.verifiesDovecotHashes`, which failed without the fix. `encoded_md5_crypt_hash_is_refused.py` exits with 0.
