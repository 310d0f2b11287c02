# Comparing the undo of two builds

The body incident had invented words, and its repair added a key that never occurred. Any index of bodies would have looked
perfect. Its bodies also fitted the page cache, which a production node's do not.

## The same mail for both builds

| Option | Result |
| --- | --- |
| The present generator with `--launcher` | It drove 0.3.0 without a wrong mailbox in one run of 10,000 verbs. But its record follows the present undo rules, which differ from those of 0.3.0 for a message that is deleted after its cutover. |
| Both models of the rules in the generator | Not built: 240 frozen lines for each release |
| **Each build's own generator, with the present `bench.incident` package first on its class path** | Chosen. That package must depend only on the JDK and retain its public members. |

## Text

A grammar with about 1,400 words and Zipf frequencies forms the sentences. The first version had 14.4% `e` and 5.6% `n`, against
12.5% and 7.2% in English, because of too many past participles. It also never formed `claim your`, so one key had no near
miss. Real mail has a longer tail of rare words, and more repetition inside one email.

## Page cache

Evicting on a timer would penalize the slower build twice. The script instead evicts the cluster's own files whenever the nodes have
read 4 KiB per delivery. That empties the cache at once, so it is harsher than LRU of the same size. Table files stay cached.
