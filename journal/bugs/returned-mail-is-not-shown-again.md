# A revert took returned mail that the user had seen

Found before the product had the new rules, by the invariant "listed mail survives" on the Java port (seed 117 of 6,000).

Misfiled mail is moved to Work and fetched. After the repair, emptying Work returns it to INBOX, where the user sees it. Reverting the repair lets the
deletion hold, and the email is gone. Rule 5 should have kept it in Junk, but the server logs a `Fetch` only when a message is first shown, and the
returned message kept its shown level. The Python model logs every `Fetch`, so it could not show this. Release 0.3.0 kept the email, because its
returns outlasted a revert (model-6).

A live return now resets the shown level, as a cutover does for a restored message. Logging every `Fetch` would make each read a write, and was not tried.
The six failures that remained in 60,000 histories were the port's own: it kept the shown level of a removed message that a repeat created again.
