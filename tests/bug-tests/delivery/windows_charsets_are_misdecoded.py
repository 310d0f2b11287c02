#!/usr/bin/env python3
"""Text labelled cp932, cp949 or macintosh is decoded wrongly, so Sieve and SEARCH miss it.

Trigger: a header field in one of these charsets, and a filter and a SEARCH for its text. The control labels the same bytes
windows-31j, ms949 and MacRoman.
Expected (FIL-1, IMP-1): a match, as in Dovecot 2.3.
Got: no match. The JDK takes cp932 and cp949 for IBM code pages, and lacks the IANA name macintosh.
"""

import base64
import sys

sys.dont_write_bytecode = True
from mail_cluster import Cluster, build_email, run_script

MAILBOX = "ann@example.com"
# The label, the control's label, Python's codec, and the text.
CASES = [("cp932", "windows-31j", "cp932", "髙橋①"), ("cp949", "ms949", "cp949", "똠방"), ("macintosh", "MacRoman", "mac_roman", "Café")]


def find_violation(options):
    violations = []
    with Cluster(options.base_port) as cluster:
        cluster.create_mailboxes(MAILBOX)
        rules = "".join(f'if header :is "X-Topic" "{text}" {{ addflag "{label}"; }}\n' for label, _, _, text in CASES)
        cluster.set_filter(f'require "imap4flags";\n{rules}')
        for label, control_label, codec, text in CASES:
            word = f"=?{control_label if options.control else label}?B?{base64.b64encode(text.encode(codec)).decode()}?="
            cluster.deliver_email(MAILBOX, build_email(label, f"X-Topic: {word}"))
            with cluster.open_imap_session(MAILBOX) as session:
                session.select("INBOX")
                is_filtered = bool(session.search(None, "KEYWORD", label)[1][0])
                session.literal = text.encode()
                is_found = bool(session.search("UTF-8", "HEADER", "X-Topic")[1][0])
            if not (is_filtered and is_found):
                violations.append(f"{label}: filter matched {is_filtered}, SEARCH matched {is_found}")
    return "; ".join(violations) or None


if __name__ == "__main__":
    run_script(find_violation)
