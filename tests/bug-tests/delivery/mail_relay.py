"""Private Postfix and rspamd instances, set up as the guide says, and a loopback DNS server. Postfix needs root."""

import contextlib
import os
import signal
import socket
import struct
import subprocess
import threading
from pathlib import Path

from mail_cluster import AUXILIARY_PORT_OFFSET, HOST, SmtpClient, require_equal, wait_until

DNS_TYPE_TXT = 16
MODULE_PATH = Path("packaging/rspamd/mailrewind.lua").resolve()
KEY_PATH = Path(__file__).resolve().with_name("scanner_test_key.txt")
POSTFIX_SERVICES = """cleanup unix n - n - 0 cleanup
qmgr unix n - n 300 1 qmgr
rewrite unix - - n - - trivial-rewrite
bounce unix - - n - 0 bounce
defer unix - - n - 0 bounce
trace unix - - n - 0 bounce
verify unix - - n - 1 verify
flush unix n - n 1000? 0 flush
error unix - - n - - error
retry unix - - n - - error
discard unix - - n - - discard
lmtp unix - - n - - lmtp
smtp unix - - n - - smtp
anvil unix - - n - 1 anvil
scache unix - - n - 1 scache
proxymap unix - - n - - proxymap
postlog unix-dgram n - n - 1 postlogd
"""


def is_listening(port):
    with socket.socket() as probe:
        return probe.connect_ex((HOST, port)) == 0


def serve_dns(listener, txt_records):
    """Answers TXT queries from `txt_records`, and all others with NXDOMAIN, until `listener` is closed."""
    with contextlib.suppress(OSError):
        while True:
            query, peer = listener.recvfrom(2048)
            labels, offset = [], 12
            while length := query[offset]:
                labels.append(query[offset + 1 : offset + 1 + length].decode(errors="replace"))
                offset += 1 + length
            is_txt = struct.unpack_from("!H", query, offset + 1)[0] == DNS_TYPE_TXT
            text = txt_records.get(".".join(labels).lower(), "").encode() if is_txt else b""
            header = query[:2] + struct.pack("!5H", 0x8180 if text else 0x8183, 1, int(bool(text)), 0, 0)
            record = struct.pack("!3HIHB", 0xC00C, DNS_TYPE_TXT, 1, 60, len(text) + 1, len(text)) + text
            listener.sendto(header + query[12 : offset + 5] + (record if text else b""), peer)


class Relay:
    """Postfix with rspamd as its milter, in front of the LMTP port of `cluster`.

    rspamd has its packaged rules and scores. It loads no module that contacts a host other than the loopback DNS server.
    """

    def __init__(self, cluster, postfix_settings="", rspamd_settings="", txt_records=None, spam_header="X-Spam"):
        self.directory = cluster.work_directory / "relay"
        first_port = cluster.base_port + AUXILIARY_PORT_OFFSET
        self.scanner_port, self.milter_port, self.smtp_port, self.dns_port = range(first_port, first_port + 4)
        self.lmtp_port = cluster.frontend["lmtp_port"]
        self.postfix_settings = postfix_settings
        self.rspamd_settings = rspamd_settings
        self.txt_records = txt_records or {}
        self.spam_header = spam_header
        self.adds_extended_fields = True
        # Without its key the module writes no scan records, so that a rescan must infer the input.
        self.writes_scan_records = False
        self.rspamd = None
        self.resources = contextlib.ExitStack()

    @staticmethod
    def get_cluster_options(base_port):
        return "--set", f"scanner.url=http://{HOST}:{base_port + AUXILIARY_PORT_OFFSET}", "--set", f"scanner.key_file={KEY_PATH}"

    def __enter__(self):
        with contextlib.ExitStack() as resources:
            for name in ("etc", "queue", "rspamd"):
                (self.directory / name).mkdir(parents=True)
            listener = resources.enter_context(socket.socket(socket.AF_INET, socket.SOCK_DGRAM))
            listener.bind((HOST, self.dns_port))
            threading.Thread(target=serve_dns, args=(listener, self.txt_records), daemon=True).start()
            resources.callback(self.stop_rspamd)
            self.start_rspamd()
            resources.callback(self.run_postfix_command, "abort", check=False)
            self.start_postfix()
            self.resources = resources.pop_all()
        return self

    def __exit__(self, *exception_info):
        self.resources.close()

    def start_rspamd(self):
        directory = self.directory / "rspamd"
        (directory / "rspamd.local.lua").write_text(f"dofile('{MODULE_PATH}')")
        if self.writes_scan_records:
            (directory / "mailrewind.key").write_text(KEY_PATH.read_text())
        modules = ("milter_headers", "hfilter", "once_received", "forged_recipients", "spf", "dmarc", "settings")
        module_paths = " ".join(f'path = "$PLUGINSDIR/{name}.lua";' for name in modules)
        (directory / "rspamd.conf").write_text(f"""
            lua = "$RULESDIR/rspamd.lua";
            options {{
              filters = "dkim,regexp"; disable_hyperscan = true; disable_monitoring = true;
              url_tld = "$SHAREDIR/effective_tld_names.dat"; tempdir = "{directory}"; allow_raw_input = true;
              dns {{ nameserver = ["{HOST}:{self.dns_port}"]; }}
            }}
            logging {{ type = "file"; filename = "{directory}/rspamd.log"; level = "info"; }}
            actions {{ reject = null; add_header = 6; greylist = 4; }}
            .include "$CONFDIR/groups.conf"
            .include "$CONFDIR/composites.conf"
            .include "$CONFDIR/modules.d/hfilter.conf"
            .include "$CONFDIR/modules.d/once_received.conf"
            .include "$CONFDIR/modules.d/forged_recipients.conf"
            .include "$CONFDIR/modules.d/spf.conf"
            .include "$CONFDIR/modules.d/dkim.conf"
            dmarc {{ }}
            modules {{ {module_paths} }}
            milter_headers {{ use = []; extended_spam_headers = {str(self.adds_extended_fields).lower()}; }}
            worker "normal" {{ bind_socket = "{HOST}:{self.scanner_port}"; count = 1; }}
            worker "rspamd_proxy" {{
              bind_socket = "{HOST}:{self.milter_port}"; count = 1; milter = true; spam_header = "{self.spam_header}";
              upstream "local" {{ default = true; hosts = "{HOST}:{self.scanner_port}"; }}
            }}
            {self.rspamd_settings}
        """)
        variables = [f"--var={name}={directory}" for name in ("DBDIR", "RUNDIR", "LOCAL_CONFDIR")]
        with (directory / "output.txt").open("w") as output:
            self.rspamd = subprocess.Popen(
                ["rspamd", "--no-fork", "--insecure", f"--config={directory}/rspamd.conf", *variables],
                stdout=output,
                stderr=output,
                start_new_session=True,
            )
        wait_until(lambda: is_listening(self.milter_port) and is_listening(self.scanner_port), 60, "rspamd to listen")

    def stop_rspamd(self):
        if self.rspamd is not None:
            with contextlib.suppress(ProcessLookupError):
                os.killpg(self.rspamd.pid, signal.SIGKILL)
            self.rspamd.wait()
            self.rspamd = None
            wait_until(lambda: not is_listening(self.scanner_port), 10, "rspamd to exit")

    def start_postfix(self):
        settings = f"""compatibility_level = 3.6
queue_directory = {self.directory}/queue
data_directory = {self.directory}/data
maillog_file = {self.directory}/postfix.log
maillog_file_prefixes = {self.directory}
myhostname = relay.example.com
inet_protocols = ipv4
mydestination =
alias_maps =
smtpd_peername_lookup = no
smtpd_authorized_xclient_hosts = {HOST}
default_transport = error:this instance delivers only over LMTP
virtual_mailbox_domains = example.com
virtual_transport = lmtp:inet:[{HOST}]:{self.lmtp_port}
smtpd_milters = inet:{HOST}:{self.milter_port}
{self.postfix_settings}
"""
        (self.directory / "etc/main.cf").write_text(settings)
        (self.directory / "etc/master.cf").write_text(f"{HOST}:{self.smtp_port} inet n - n - - smtpd\n{POSTFIX_SERVICES}")
        self.run_postfix_command("start")

    def run_postfix_command(self, command, check=True):
        arguments = ["postfix", "-c", str(self.directory / "etc"), command]
        subprocess.run(arguments, check=check, timeout=60, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)

    def send_email(self, sender, recipients, content, client_attributes, helo_name):
        """Sends as the remote client that the XCLIENT `client_attributes` describe, such as `ADDR=192.0.2.7`."""
        with SmtpClient(self.smtp_port, "EHLO localhost") as client:
            require_equal(client.send_command(f"XCLIENT {client_attributes}")[:3], "220", "reply to XCLIENT")
            client.send_command(f"EHLO {helo_name}")
            require_equal(client.send_email(sender, recipients, content)[0][:3], "250", "reply of Postfix")

    def list_scan_results(self):
        """Returns rspamd's log line of each scan, from its client address on."""
        lines = (self.directory / "rspamd/rspamd.log").read_text(errors="replace").splitlines()
        return [line[line.find("ip: ") : line.find(", len: ")] for line in lines if "rspamd_task_write_log" in line]
