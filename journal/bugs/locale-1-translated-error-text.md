# locale-1: errors were classified by translated text

**Found** by an independent tester (a model). With `LANG=de_DE.UTF-8`, a full disk made each replica discard its state.

**Cause.** Neither the JDK nor RocksDB exposes errno, so `ResourceErrors` and `StorageException` match `strerror`'s text. The
JVM calls `setlocale(LC_ALL, "")`, after which glibc translates it. No other class matches such text.

| Option | Result |
| --- | --- |
| Export `LC_MESSAGES=C` in the launcher | Misses `java -jar`, and `LC_ALL` overrides it. |
| Match `strerror(errno)` of the current locale | RocksDB passes the bytes to Java as UTF-8, whatever the locale's encoding. |
| Look at the free space after an error | Races with other writers, and covers neither quotas nor descriptors. |
| **`setlocale(LC_MESSAGES, "C")` in the process** | Chosen. `StorageEngine` and `JRaftNode` call it before any I/O. |

**Test.** `LocaleTest` builds a German locale, starts a JVM in it without the launcher, checks that messages are translated, and
classifies a real ENOSPC and RocksDB's ENOENT. Both of its cases failed before.
