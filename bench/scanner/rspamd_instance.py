"""A private rspamd with its packaged rules and scores, and no module that uses the network."""

import contextlib
import http.client
import json
import os
import signal
import socket
import subprocess
import time
from collections.abc import Iterator
from pathlib import Path
from typing import Any

from corpus import Transaction, format_email

HOST = "127.0.0.1"
MODULE_PATH = Path(__file__).resolve().parents[2] / "packaging/rspamd/mailrewind.lua"
CORRECT_SETTINGS = {"weight": "0.5", "threshold": "6", "composite": "INVOICE & LOTTERY", "rule": "lottery"}
WRONG_SETTINGS = {"weight": "12", "threshold": "0.3", "composite": "INVOICE | LOTTERY", "rule": "lottery|invoice"}


def format_configuration(directory: Path, port: int, worker_count: int, settings: dict[str, str]) -> str:
    modules = ("hfilter", "once_received", "forged_recipients", "maillist")
    module_paths = " ".join(f'path = "$PLUGINSDIR/{name}.lua";' for name in (*modules, "milter_headers"))
    module_settings = "\n".join(f'.include "$CONFDIR/modules.d/{name}.conf"' for name in modules)
    return f"""
        lua = "$RULESDIR/rspamd.lua";
        options {{
          filters = "regexp"; disable_hyperscan = true; disable_monitoring = true; tempdir = "{directory}";
          url_tld = "$SHAREDIR/effective_tld_names.dat"; dns_max_requests = 0; dns {{ nameserver = ["{HOST}:{port}"]; }}
        }}
        logging {{ type = "file"; filename = "{directory}/rspamd.log"; level = "notice"; log_format = "$digest $time_real"; }}
        actions {{ reject = null; add_header = {settings["threshold"]}; }}
        .include "$CONFDIR/groups.conf"
        .include "$CONFDIR/composites.conf"
        {module_settings}
        modules {{ {module_paths} }}
        milter_headers {{ use = []; extended_spam_headers = true; }}
        regexp {{
          INVOICE {{ re = "Subject=/invoice/iH"; }}
          LOTTERY {{ re = "Subject=/{settings["rule"]}/iH"; }}
        }}
        group "topics" {{ max_score = 9; symbols {{ INVOICE {{ weight = {settings["weight"]}; }} LOTTERY {{ weight = 7; }} }} }}
        worker "normal" {{ bind_socket = "{HOST}:{port}"; count = {worker_count}; }}
    """


@contextlib.contextmanager
def run_rspamd(directory: Path, port: int, cores: list[int], settings: dict[str, str]) -> Iterator[int]:
    """Runs one worker on each of `cores`, and yields the id of the main process."""
    (directory / "local.d").mkdir(exist_ok=True)
    (directory / "local.d/composites.conf").write_text(f'FRAUD {{ expression = "{settings["composite"]}"; score = 8; }}')
    (directory / "local.d/hfilter.conf").write_text("helo_enabled = false; hostname_enabled = false; from_enabled = false;")
    (directory / "rspamd.local.lua").write_text(f"dofile('{MODULE_PATH}')")
    (directory / "rspamd.conf").write_text(format_configuration(directory, port, len(cores), settings))
    (directory / "rspamd.log").write_text("")
    command = ["taskset", "-c", ",".join(map(str, cores)), "rspamd", "--no-fork", "--insecure", f"--config={directory}/rspamd.conf"]
    command += [f"--var={name}={directory}" for name in ("DBDIR", "RUNDIR", "LOCAL_CONFDIR")]
    with (directory / "output.txt").open("w") as output, subprocess.Popen(command, stdout=output, stderr=output, start_new_session=True) as process:
        try:
            while not is_listening(port):
                if process.poll() is not None:
                    raise RuntimeError(f"rspamd exited: {(directory / 'output.txt').read_text()}")
                time.sleep(0.1)
            yield process.pid
        finally:
            with contextlib.suppress(ProcessLookupError):
                os.killpg(process.pid, signal.SIGKILL)
    while is_listening(port):
        time.sleep(0.1)


def is_listening(port: int) -> bool:
    with socket.socket() as probe:
        return probe.connect_ex((HOST, port)) == 0


def count_scans(directory: Path) -> int:
    return (directory / "rspamd.log").read_bytes().count(b"rspamd_task_write_log")


def scan_transaction(port: int, transaction: Transaction) -> Any:
    """Sends the request of rspamd's milter proxy, and returns the JSON reply."""
    content = format_email(transaction.fields, transaction.body)
    headers = [("Flags", "milter"), ("Queue-ID", transaction.get_queue_id()), ("From", f"<{transaction.sender}>")]
    headers += [("IP", transaction.client_address), ("Helo", transaction.client_name), ("Hostname", transaction.client_name)]
    headers += [("Rcpt", f"<{recipient}>") for recipient in transaction.recipients] + [("Content-Length", str(len(content)))]
    with contextlib.closing(http.client.HTTPConnection(HOST, port, timeout=120)) as connection:
        connection.putrequest("POST", "/checkv2")
        for name, value in headers:
            connection.putheader(name, value)
        connection.endheaders(content)
        return json.load(connection.getresponse())


def apply_reply(transaction: Transaction, reply: Any) -> bytes:
    """Returns the email that Postfix delivers after the milter's `reply`."""
    for_clause = f" for <{transaction.recipients[0]}>" if len(transaction.recipients) == 1 else ""
    client = f"{transaction.client_name} ({transaction.client_name} [{transaction.client_address}])"
    received = f"from {client}\r\n\tby relay.example.com (Postfix) with ESMTP id {transaction.get_queue_id()}{for_clause}"
    fields = [("Received", f"{received}; {time.strftime('%a, %d %b %Y %H:%M:%S %z')}"), *transaction.fields]
    for name, added in reply["milter"]["add_headers"].items():
        fields.append((name, added["value"].replace("\n", "\r\n")))
    if reply["action"] == "add header":
        fields.append(("X-Spam", "Yes"))
    return format_email(fields, transaction.body)
