# A notice is stored as records

One undo writes 1.7 million notices, and their rendered bytes were most of a cutover's log entry.

A notice of eight changes has 1,029 bytes as records and 5,580 as an email. Building it and computing its size takes 6 µs, or
10 µs over a JVM's first 42,000; building and rendering it takes 19 µs. The machine was busy.

- **One code path measures and renders.** A separate size formula would be faster, but one byte of disagreement corrupts an
  IMAP literal.
- **The renderer uses no JSON library and no date formatter.** Their output may change with a new version, and an email's bytes
  must not. Decoding a subject does depend on the JDK's charsets, so it happens once, before the record is stored.
- **The operator's text is encoded when it is set**, and the renderer only copies it. Validation can then change freely.
- **A shard stores the wording once per undo, in layers.** Resolved wordings would repeat the undo's text for every domain. The rows
  are never deleted: reference counts would cost a write per notice, to save usually under a kilobyte per undo and shard.
- **No placeholders or templates.** Users' text appears only in quoted, truncated fields. A table of phrases allows translation.
