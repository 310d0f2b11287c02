#!/usr/bin/env python3
"""The right password of an imported hash is rejected if its bytes are not UTF-8.

Trigger: a passwd-file has the SHA256 hash of a password in ISO-8859-1, and the client sends those bytes as a LOGIN literal.
The control has the password in UTF-8 in both.
Expected (ACC-4): OK, as from Dovecot. Got: NO [AUTHENTICATIONFAILED]. Each invalid byte is hashed as U+FFFD.
"""

import hashlib
import socket
import sys

sys.dont_write_bytecode = True
from harness import HOST, Cluster, run_script

ADDRESS = "user@example.com"


def check_behaviour(cluster: Cluster, control: bool) -> str | None:
    password = "Grüße".encode("utf-8" if control else "latin-1")
    line = f"{ADDRESS}:{{SHA256.HEX}}{hashlib.sha256(password).hexdigest()}\n"
    cluster.run_cli("mailbox", "create", "--passwd-file", cluster.write_file("passwd", line))
    with socket.create_connection((HOST, cluster.get_frontend()["imap_port"]), 30) as connection, connection.makefile("rb") as reader:
        reader.readline()
        connection.sendall(b"a LOGIN %s {%d+}\r\n%s\r\n" % (ADDRESS.encode(), len(password), password))
        reply = reader.readline().decode().strip()
    return None if reply.startswith("a OK") else f"the right password got {reply}"


run_script(check_behaviour, 25200)
