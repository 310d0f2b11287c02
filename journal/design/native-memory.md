# Native memory that RocksDB has freed

## Problem

In the soak test (`.ci/soak`, 8 cores, a 1 GiB heap that is resident from the start), a storage node with
`storage.memory` of 512 MiB had a resident set of 2,228 MiB after 19 minutes, and it was still rising. RocksDB reported
411 MiB in use. `jcmd System.native_heap_info` on a node of the same cluster showed no leak: of 1,245 MiB in glibc's
arenas, 675 MiB were free. Write buffers are allocated by many apply threads, each arena grows to its own peak, and
glibc returns only the top of an arena to the kernel.

## Options

| Option | Result |
| --- | --- |
| `-XX:TrimNativeHeapInterval=10000` (chosen) | One trim by hand returned 478 MiB. `jcmd` took 0.33 s for it, against 0.17 to 0.27 s for commands that did nothing. A trim locks one arena at a time, and frequent trims are small. |
| `MALLOC_ARENA_MAX=2` | Not measured. Replay allocates from every core, which would then share two locks. |
| jemalloc | Not measured. It would be a further package for operators to install. |

[Reliability](../../docs/design/testing.md#soak-test) has the soak figures with the trim, and [resource-bounds.md](resource-bounds.md) the other causes of growth.

## Also found

RocksDB extracts its shared library to the temporary directory and relies on `deleteOnExit`. A node ends with
`Runtime.halt` or SIGKILL, so one test machine had collected 2.3 GB of copies. The file is now deleted once it is loaded.
