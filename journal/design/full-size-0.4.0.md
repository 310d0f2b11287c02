# The full size, for release 0.4.0

**Question.** Three nodes on one machine cannot show stragglers. With 40 nodes of 8 cores, 500 million verbs and peak traffic, how long does
the standard undo take, and which phase and node decide that? What do a killed node and a slow node add? Release 0.2.0 took 18.7 to 21.3 s,
and the target is 7 s.
