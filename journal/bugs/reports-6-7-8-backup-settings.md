# reports-6, -7, -8: ordinary backup settings were refused, or ended with a stack trace

**Found by** an independent tester (a model).

| How it showed | Cause | Fix |
| --- | --- | --- |
| A stack trace for `file:///mnt/cópias` or an empty region | A library refused what the settings had accepted. | The decoded path is used, and the region is checked. An invalid URL's error explains `%20`. |
| "Input length = 1" for a key in UTF-16 | The decoder's exception has no file name. | The error names the file and the encoding, for every secret. |
| Indented or upper-case keys in the credentials file | The SDK's parser is stricter than the AWS CLI's. | The start of each line is normalized. |

**Cost.** None.

**Tests.** The server's `CredentialsTest`, `S3StoreTest`, and the scripts of the three ids.
