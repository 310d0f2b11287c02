# limits-14, clients-3: TLS errors logged passwords, and a failed reload was final

**Found by** independent testers (models), areas limits and clients.

**How it showed.** A client that sent plaintext to a TLS port had its bytes logged as hex, with the password (limits-14). A
renewed certificate was never loaded if one client connected before the key's mode was corrected (clients-3).

**Cause.** Netty's `NotSslRecordException` has a dump of the input as its message, and three handlers logged that message.
`ReloadingTlsContext` noted the files' modification times before the load had succeeded, and `chmod` changes none.

**Fix.** IMAP and the admin port log only the exception's class, as SMTP does. The internal port replaces that one message,
because its other TLS errors explain a misconfigured cluster. A failed load is repeated at most once a second.

**Tests.** `ServerConnectionTest`, `ListenerTest.failedLoadIsRetriedWithoutANewModificationTime`. Only the bug's script
checks the logs of the IMAP and admin ports.
Both tests failed with the fixes disabled. Both scripts were run again and pass.
