# mtu-reelection: a node that could not replicate won one election after another

Found by the first campaign with `DROP_LARGE_PACKETS` (seed 11), on an overloaded machine.

**How it showed.** Four shards and the coordinator had no serving leader for 45 s. No check was violated.

**Cause.** The node's larger heartbeats were lost too, so it was deposed for silence before it could notice that its entries reached nobody. Those
entries gave it the longest log, so it won again. Each round doubled its timeouts, and six timeouts of 4 s had to pass until it stepped aside.

**Fix.** A leader that is deposed after a second without its first commit lets the others campaign first, if they are a quorum and have answered it.
A grown timeout counts three times instead of six.

**Cost.** If only that replica can win, because another fails meanwhile, the election takes 3 s longer.

**Tests.** `LeaderProgressLimitsTest` has the limits; the sequence itself runs only in the campaigns.
