# Numbers reserved for feature level 4

Every feature of 0.4.0 adds to the same protobuf messages and to `Keys`. Two branches that take "the next free number"
merge without a textual conflict if they edit different lines, and then share a key tag. So each feature has a range.

The protobuf range applies to each message and enum that 0.3.0 has. A new message numbers its fields from 1. A field that
is stored once per verb or message may take a free number below 16, whose tag is one byte; `protoc` reports a collision.

| Feature | Protobuf numbers | `STATE` tags | `META` tags |
| --- | --- | --- | --- |
| Undo rules, cutover numbers | 101-119 | `X` `a` `b` | `G` `H` |
| Atomic `COPY` | 120-129 | `c` `d` | `K` |
| Forced recovery, `cluster init` | 130-139 | | `R` |
| Log syncs, restored disks | 140-149 | | `D` |
| Scanner records | 150-159 | `e` | `E` |
| Body digests, quota | 160-169 | `f` `g` | `F` |
| Imports, console, other fixes | 170-189 | `h` | `I` |
| Earlier releases | 190-199 | | `J` |
| Undo speed | 200-219 | `i` `j` `k` | `P` `Q` |
| Concurrent and staged undos, restore, incidents | 220-249 | `l` `m` `n` | `U` `V` `W` |
| User filters, outbox | 250-269 | `o` `p` `q` `r` | `O` `S` |
| Failures, five replicas | 270-289 | | `M` |
| Serving | 290-309 | `s` `t` | `N` |
| Backup | 310-329 | `u` | `B` |
| Accounts, logins, migration, POP3 | 330-369 | `v` `w` `x` `y` | `A` `T` |
| Shard splits, balancing | 370-399 | `z` | `X` `Y` `Z` |

`STATE` had only `X` left among the capitals. Lower-case tags sort below `Keys.LAST`, so a mailbox's deletion covers them.
They lie outside the range from `UID_REDIRECT` to `UPLOAD`, so a row that expires needs its own case in `ExpiryPolicy`.

Protobuf's `reserved` statement was not used: it would take 16 lines in each of several dozen messages, and every feature
would have to edit them.
