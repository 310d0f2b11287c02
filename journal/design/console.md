# The web console

**Problem.** An operator in an incident needs a page that cannot be subverted by the mail that it shows, that survives a
reload in the middle of an undo, and that a checkout with only a JDK and Maven can build.

| Decision | Alternative | Why |
| --- | --- | --- |
| Plain ES modules with JSDoc types | A framework and a bundler | The Maven build would need Node.js, or the repository a generated bundle. `tsc --checkJs --strict` gives the type checks without either. |
| Trusted Types with no policy | Escaping in templates | One missed escape would run a sender's script with an admin token. With no policy, the browser throws on every string-to-markup call; `ConsoleIT` checks that. |
| Bearer token in session storage | A session cookie | No server-side session to replicate between nodes, and no request forgery. The cost is one sign-in per tab. |
| Polling (undo every 1 s, cluster every 2 s) | Server-sent events | Any node can answer and there is no stream to resume. Regions render again only when their data changes, so polling keeps the keyboard focus. |
| The undo opens at "Replay and preview" | Opening it at the click in the chart | Only one undo can be open, so a stray click would block other operators. |
| `POST /filters/check` for the editor | `POST /filters/test` with an empty range | The latter calls every shard for each pause in typing, and fails when one is down. |

None of the alternatives was built; these are design arguments, not measurements.

**What the screenshots changed.** An idle front-end read as "0.0 ms", and now as "idle". With 40 nodes (mocked responses)
the latency chart fell below the first screen, so p99 is also a figure at the top. With two of three nodes stopped, a
10 s poll timeout blamed the answering node and hid the API's own "the coordinator has no leader".

**Known gap.** The commit request names the undo but not the revision of its repair. The console compares the repair
again after the confirmation, which leaves one round trip in which a revision and its whole replay would go unnoticed.
