# Open undos filled the heap with family tries (swift-1)

**Found by** an independent tester (a model), before any release had the tries.

**How it showed.** With a heap of 512 MiB, 47 previews of single mailboxes with distinct repairs left about 200,000 nodes, and the storage node only collected garbage.

**Cause.** Each distinct repair had its own `FamilyTrie` of up to 8,192 nodes, which no budget counted. A node takes 2.5 KB, and not the 1 KB that I had guessed.

**Fix.** All tries share a limit of 1/64 of the heap, and at most 16,384 nodes. At the limit the oldest trie is emptied. A kept replay still refers to its
families' nodes, so its size now includes the nodes that it has added.

**Rejected.** One permanent trie would fill with the sequences of rehearsals and earlier repairs. A budget that is released when a trie is collected would depend on
the collector's timing.

**Cost.** Below a heap of 2.5 GiB a trie is smaller, and more families run the rules. A node that a discarded replay has added, and a kept one still uses, is uncounted after an eviction.

**Tests.** `MemoizedFamiliesTest.triesShareOneLimitAndAReplaySurvivesTheEviction`; `history/swift_open_undos_fill_heap_with_tries.py`.
