# Duplicates that the undo rules accept

`check_clients.py` ends with a duplicate in 187 of 200,000 histories. A notice lists each. Most have one cause: a synchronizer expunges a guarded message
before it uploads the copy, so the message returns, and then the upload arrives. In most others, a second party deletes the source of an unfinished move by `COPY`.

| Attempt | Duplicates | Lost emails | Lost flags without a notice |
| --- | --- | --- | --- |
| The rules as they are | 187 | 1 | 0 |
| An upload replaces a returned message that no verb has named since. | 183 | 1 | 0 |
| The same, where `Fetch` and the `Append` itself do not count as naming it | 89 | 10 | 5 |
| An upload to the home replaces a guarded message with equal bytes there. | 160 | 1 | 7 |
| `\Deleted` in an ordinary folder after the cutover ends the guard. | 73 | 992, and 14 examples fail | not recorded |

The first attempt failed because the returned message is the upload's source. The second loses mail when a stale synchronizer uploads to a trash with an unknown
name: that takes the returned message out of its home. The third drops flags that are written to the replaced message's UID.

The rules stay. Each attempt that helps loses mail or flags, and adds a special case. The one loss in every row is the specification's limit for an
upload with other bytes, in which the user has deleted both editions. It was [fixed later](../bugs/edition-1-reliance-across-families.md).
