# Five nodes, for release 0.4.0

**Question.** The [full-size run](full-size-0.4.0.md) had too little disk for its replay segments, and on [one machine](one-machine-0.4.0.md) three nodes
share their cores, which hides each from the others' pacers. With whole segments and one machine per node, where does a first undo's time go,
and what do the rehearsal and the pacer's settings gain? The answer decides the settings of the release's full-size run.
