#!/usr/bin/env python3
"""A rescan with an unchanged rspamd moves mail that had a Bcc recipient besides two known ones. Needs root, Postfix and rspamd.

Trigger: the settings of that recipient disable a rule. The control runs no rescan.
Expected (FIL-7, RUL-3): the message stays in INBOX. Got: it moves to Junk.
"""

import sys

sys.dont_write_bytecode = True
from mail_cluster import run_script
from rescan_lacks_unrecorded_input import find_violation

run_script(lambda options: find_violation(options, has_visible_recipient=True), lambda parser: parser.set_defaults(scenario="blind-copy"))
