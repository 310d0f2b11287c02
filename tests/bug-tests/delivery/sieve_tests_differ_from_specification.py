#!/usr/bin/env python3
"""Four Sieve tests give a result that the RFCs, docs/guide/filters.md or Dovecot 2.3 contradict.

Trigger: each case in CASES is a test that must hold for its email. The control uses the case's equivalent test or email.
Expected (FIL-1): every test holds, and a script with ambiguous regex escapes is refused.
Got: no test holds, and that script is accepted.
"""

import sys

sys.dont_write_bytecode = True
from mail_cluster import Cluster, build_email, run_script

MAILBOX = "ann@example.com"
HTML = "Content-Type: text/html"
SENDER = "sender@example.org"
# By name: the (test, sender, header field, body) of the trigger and of the control.
CASES = {
    # RFC 5231 section 4.2: the count of the envelope's "from" is 0 for the null sender.
    "null_sender_count": (
        ('envelope :count "eq" :comparator "i;ascii-numeric" "from" "0"', "", "X-Topic: a", "text"),
        ('envelope :count "eq" :comparator "i;ascii-numeric" "from" "1"', SENDER, "X-Topic: a", "text"),
    ),
    # RFC 5228 section 5.7: a header's value is compared without leading and trailing whitespace.
    "encoded_trailing_space": (
        ('header :is "X-Topic" "prize"', SENDER, "X-Topic: =?utf-8?q?prize_?=", "text"),
        ('header :is "X-Topic" "prize"', SENDER, "X-Topic: =?utf-8?q?prize?= ", "text"),
    ),
    # docs/guide/filters.md: numeric references are decoded.
    "padded_reference": (
        ('body :text :contains "wire"', SENDER, HTML, "&#00000119;ire"),
        ('body :text :contains "wire"', SENDER, HTML, "&#119;ire"),
    ),
    # The spelling of a word boundary that the refusal of AMBIGUOUS_SCRIPT recommends.
    "word_boundary": 2 * ((r'header :regex "X-Topic" "\\bcasino\\b"', SENDER, "X-Topic: a casino here", "text"),),
}
# Dovecot takes these escapes for word boundaries, and RE2 for literal brackets.
AMBIGUOUS_SCRIPT = r'require "regex"; if header :regex "X-Topic" "\\<casino\\>" { discard; }'


def find_violation(options):
    cases = {name: variants[int(options.control)] for name, variants in CASES.items()}
    with Cluster(options.base_port) as cluster:
        cluster.create_mailboxes(MAILBOX)
        if not options.control:
            exit_status, output = cluster.try_command("filter", "set", cluster.write_file("ambiguous.sieve", AMBIGUOUS_SCRIPT))
            if exit_status == 0 or "word boundary" not in output:
                return f"`filter set` did not refuse the ambiguous escapes: {output[-200:]}"
        extensions = '"imap4flags", "envelope", "relational", "comparator-i;ascii-numeric", "body", "regex"'
        rules = "".join(f'if {case[0]} {{ addflag "{name}"; }}\n' for name, case in cases.items())
        cluster.set_filter(f"require [{extensions}];\n{rules}")
        for name, (_, sender, field, body) in cases.items():
            cluster.deliver_email(MAILBOX, build_email(name, field, body=f"{body}\r\n"), sender)
        messages = cluster.fetch_messages(MAILBOX)
    failed_names = [name for name, (_, flags, _) in zip(cases, messages, strict=True) if name not in flags]
    return f"these tests did not hold: {failed_names}" if failed_names else None


if __name__ == "__main__":
    run_script(find_violation)
