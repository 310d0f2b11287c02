# `sieve get` escaped line breaks (sieve-1)

A tester stored the output of `sieve get` with `sieve put`. Roundcube's scripts start with a `#` comment, and the output had
`\n` in place of each line break, so the whole script became one comment: valid, and without rules.

The cause was the command line's default of escaping users' text for the terminal. Printing the source raw would let a script
send escape sequences to an operator's terminal. So line breaks and tabs pass, and other control characters stay escaped.
`ManageSieveIT` has the round trip.
