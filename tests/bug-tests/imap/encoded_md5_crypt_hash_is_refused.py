#!/usr/bin/env python3
"""`mailbox create` rejects a passwd file with the output of `doveadm pw -s MD5.B64` or `-s MD5.HEX`.

Trigger: an MD5-crypt hash under the scheme MD5 with an encoding suffix.
Expected (docs/reference/passwords.md): "Every scheme takes the encoding suffixes".
Got: "the password is not a valid MD5.B64 hash".
Control: the same values under the scheme MD5-CRYPT.
"""

import base64
import sys

sys.dont_write_bytecode = True
from harness import Cluster, SetupError, run_script

# The MD5-crypt hash of harness.PASSWORD.
PASSWORD_HASH = b"$1$abcdefgh$1EO2PYT.XszhDG9TDfcUN/"


def check_behaviour(cluster: Cluster, control: bool) -> str | None:
    scheme = "MD5-CRYPT" if control else "MD5"
    values_by_encoding = {"B64": base64.b64encode(PASSWORD_HASH).decode(), "HEX": PASSWORD_HASH.hex()}
    lines = "".join(f"{encoding}@example.com:{{{scheme}.{encoding}}}{value}\n" for encoding, value in values_by_encoding.items())
    try:
        cluster.run_cli("mailbox", "create", "--passwd-file", cluster.write_file("passwd", lines))
    except SetupError as error:
        if "the password is not a valid" not in str(error):
            raise
        return f"the file with {scheme}.B64 and {scheme}.HEX hashes was rejected"
    for encoding in values_by_encoding:
        cluster.open_session(f"{encoding}@example.com").close()
    return None


run_script(check_behaviour, 25200)
