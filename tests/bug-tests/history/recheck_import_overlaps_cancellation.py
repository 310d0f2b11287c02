#!/usr/bin/env python3
"""An import counts mail as existing that the cancellation of an earlier import removes while it runs (audit-6; UND-12, EXP-3).

Trigger:  two imports have the same email. The undo that cancels the first commits after the second has listed the mailbox, and before it
          confirms its matches. A proxy holds that request; in a large mailbox, computing the digests takes that long.
Expected: the second import stores the email, or exits with 1.
Got:      it exits with 0 and `existing: 1`, and the mailbox lacks the email. The confirmation of a missing UID succeeds.
Control:  the undo commits just after that request.
"""

import contextlib
import http.client
import http.server
import sys
import threading

sys.dont_write_bytecode = True
from local_cluster import run_reproduction
from rules_support import Mailbox, create_cluster
from tools_support import write_maildir
from vault_backup import run_json

PROXY_PORT_OFFSET = 190


def reproduce_bug(options) -> str | None:
    with create_cluster(options.base_port) as cluster:
        mailbox = Mailbox(cluster)
        first_source = write_maildir(cluster.directory / "first", {"INBOX": ["shared", "first"]})
        second_source = write_maildir(cluster.directory / "second", {"INBOX": ["shared", "second"]})
        first_import = run_json(cluster, "mailbox", "import", mailbox.address, "--maildir", first_source)
        held_path_suffix = "/folders" if options.control else "/matches"
        undo_ids = []

        class ProxyHandler(http.server.BaseHTTPRequestHandler):
            def forward_request(self) -> None:
                body = self.rfile.read(int(self.headers.get("Content-Length", 0)))
                if self.path.partition("?")[0].endswith(held_path_suffix) and not undo_ids:
                    undo_ids.append(mailbox.commit_undo(first_import["rewind_point"], cancel_operations=[first_import["operation_id"]]))
                with contextlib.closing(http.client.HTTPConnection("127.0.0.1", cluster.ports["storage1"]["admin"], timeout=60)) as connection:
                    connection.request(self.command, self.path, body, dict(self.headers))
                    response = connection.getresponse()
                    data = response.read()
                self.send_response_only(response.status)
                self.send_header("Content-Type", response.getheader("Content-Type"))
                self.send_header("Content-Length", str(len(data)))
                self.send_header("Connection", "close")
                self.end_headers()
                self.wfile.write(data)

            do_GET = do_POST = do_PUT = forward_request

        proxy_port = options.base_port + PROXY_PORT_OFFSET
        with http.server.HTTPServer(("127.0.0.1", proxy_port), ProxyHandler) as proxy:
            threading.Thread(target=proxy.serve_forever, daemon=True).start()
            (cluster.directory / "client.yaml").write_text(f"admin_urls:\n- http://127.0.0.1:{proxy_port}\ntoken_file: admin.token\n")
            result = cluster.run_command("mailbox", "import", mailbox.address, "--maildir", second_source, "--json")
            proxy.shutdown()
        if not undo_ids:
            raise RuntimeError(f"the import sent no request to {held_path_suffix}: {result.stderr}")
        emails = mailbox.list_emails()
    if result.returncode != 0 and not options.control or ("INBOX", "shared") in emails:
        return None
    return f"the mailbox has {emails}; the second import exited with {result.returncode} and {' '.join(result.stdout.split())}"


if __name__ == "__main__":
    run_reproduction(__doc__, reproduce_bug)
