# client-5: an invalid header name refused a user's whole script

- **Found by:** an independent tester (a model).
- **Symptom:** a Dovecot script with `header :is "X-Spam-Flag:"` was refused, so its import left the user without rules.
- **Cause:** the compiler treated the name as a syntax error, which RFC 5228 2.4.2.2 forbids.
- **Fix:** in a user's script the name matches no field, and ManageSieve answers `OK (WARNINGS)`. It is refused until feature level 5, because
  a 0.4.0 leader could not compile it. The site filter is still refused: there the typing error would affect all mail. It has no cost.
- **Tests:** `ScriptCheckerTest`, `UserScriptTest` with `DovecotAgreementTest`, and the script `client_invalid_header_name_refuses_script`.
