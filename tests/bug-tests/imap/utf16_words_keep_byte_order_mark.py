#!/usr/bin/env python3
"""The filter and SEARCH miss a text that spans two UTF-16 encoded words.

Trigger: the subject "Lottery" is two encoded words in UTF-16, each with its byte order mark (RFC 2047 5, RFC 2781 3.3).
The control has the same words in UTF-16BE, which has no mark.
Expected: the filter files the email into Junk, and SEARCH SUBJECT finds it.
Got: INBOX, and no match. The second mark stays in the text as U+FEFF.
"""

import base64
import sys

sys.dont_write_bytecode = True
from harness import Cluster, build_email, run_script

ADDRESS = "user@example.com"


def check_behaviour(cluster: Cluster, control: bool) -> str | None:
    cluster.create_mailboxes(ADDRESS)
    script = 'require "fileinto";\nif header :contains "Subject" "lottery" { fileinto "Junk"; }\n'
    cluster.run_cli("filter", "set", cluster.write_file("filter.sieve", script))
    charset = "UTF-16BE" if control else "UTF-16"
    words = [f"=?{charset}?B?{base64.b64encode(text.encode(charset)).decode()}?=" for text in ("Lot", "tery")]
    cluster.deliver_emails(ADDRESS, build_email("\r\n ".join(words)))
    session = cluster.open_session(ADDRESS)
    folder = "Junk" if session.list_subjects("Junk") else "INBOX"
    session.require_ok(f"EXAMINE {folder}")
    is_found = b"* SEARCH 1" in session.require_ok("SEARCH SUBJECT lottery").untagged
    return None if folder == "Junk" and is_found else f"the email is in {folder}; SEARCH SUBJECT matched: {is_found}"


run_script(check_behaviour, 25200)
