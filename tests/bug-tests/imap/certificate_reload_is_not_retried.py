#!/usr/bin/env python3
"""A renewed certificate is never used if one handshake happened before its key became readable. Needs openssl.

Trigger: a renewal writes the certificate and the key, and then corrects the key's permissions, as a deploy hook does
with chown or chmod. One client connects between the two steps. The control has no connection between them.
Expected (ACC-5, docs/guide/install.md): the next handshake after the correction presents the new certificate.
Got: the front-end presents the old certificate until a file's modification time changes again.
"""

import ctypes
import os
import ssl
import subprocess
import sys
import time

sys.dont_write_bytecode = True
from harness import HOST, Cluster, SetupError, run_script

PR_CAPBSET_DROP = 24
CAP_DAC_OVERRIDE = 1
CAP_DAC_READ_SEARCH = 2


def drop_permission_override() -> None:
    """Makes file modes apply to child processes, also under root."""
    if os.geteuid() == 0:
        for capability in (CAP_DAC_OVERRIDE, CAP_DAC_READ_SEARCH):
            if ctypes.CDLL(None).prctl(PR_CAPBSET_DROP, capability, 0, 0, 0) != 0:
                print(f"COULD NOT RUN: cannot drop capability {capability}")
                sys.exit(2)


def fetch_certificate(cluster: Cluster) -> bytes:
    return ssl.PEM_cert_to_DER_cert(ssl.get_server_certificate((HOST, cluster.get_frontend()["imaps_port"]), timeout=30))


def check_behaviour(cluster: Cluster, control: bool) -> str | None:
    tls_directory = cluster.cluster_directory / "tls"
    certificate_file, key_file = cluster.work_directory / "renewed.crt", cluster.work_directory / "renewed.key"
    command = "openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -days 30 -subj /CN=localhost".split()
    command += ["-addext", f"subjectAltName=DNS:localhost,IP:{HOST}", "-addext", "basicConstraints=critical,CA:FALSE"]
    command += ["-CA", tls_directory / "ca.crt", "-CAkey", tls_directory / "ca.key", "-out", certificate_file, "-keyout", key_file]
    subprocess.run(command, check=True, capture_output=True)
    renewed_certificate = ssl.PEM_cert_to_DER_cert(certificate_file.read_text())
    old_certificate = fetch_certificate(cluster)

    key_file.chmod(0)
    key_file.replace(tls_directory / "node.key")
    certificate_file.replace(tls_directory / "node.crt")
    if not control and fetch_certificate(cluster) != old_certificate:
        raise SetupError("the front-end read a key file with mode 0")
    (tls_directory / "node.key").chmod(0o600)

    for _ in range(10):
        if fetch_certificate(cluster) == renewed_certificate:
            return None
        time.sleep(1)
    return "10 handshakes after the key became readable: expected the renewed certificate, got the old one"


drop_permission_override()
run_script(check_behaviour, 25200, "--tls", "--frontends", 1)
