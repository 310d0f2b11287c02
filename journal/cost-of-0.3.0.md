# A loss of LMTP throughput that did not repeat

Three alternating runs at b2498e80 gave 6,355 deliveries/s (5,185 to 6,982) against 9,866 (7,894 to 14,026) for 0.2.0. That host's
processors waited for a quarter to a half of the time that they ran. At 9c98126c, on a host where they waited for about 1%, the
medians were 13,441 and 13,536. Whether the first result came from the host or from code that has changed since was not established.
