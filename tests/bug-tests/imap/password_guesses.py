"""Sends wrong passwords."""

import concurrent.futures
import socket

from harness import HOST


def count_checked_guesses(port: int, credentials: list[str]) -> int:
    """Sends each element, `ADDRESS PASSWORD`, on its own connection, and counts those that are rejected as wrong."""

    def log_in(arguments: str) -> bytes:
        with socket.create_connection((HOST, port), 120) as connection, connection.makefile("rb") as reader:
            reader.readline()
            connection.sendall(f"a LOGIN {arguments}\r\n".encode())
            return reader.readline()

    with concurrent.futures.ThreadPoolExecutor(20) as executor:
        return sum(b"AUTHENTICATIONFAILED" in reply for reply in executor.map(log_in, credentials))
