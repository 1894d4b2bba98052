"""Gateways of the servers that clients/test has started, and a relay that misbehaves."""

import os
import socket
import subprocess
import threading
import time
import uuid
from collections.abc import Callable, Iterator
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path
from typing import Self

import httpx
import pytest

from meander import Client


def free_port() -> int:
    with socket.create_server(("127.0.0.1", 0)) as server:
        return int(server.getsockname()[1])


class Gateway:
    def __init__(self, *, secure: bool = False) -> None:
        address = f"127.0.0.1:{free_port()}"
        self.url = f"https://{address}" if secure else f"http://{address}"
        keys = os.environ["KEYS"]
        target = [os.environ["SECURE_SERVER"], f"--credentials={keys}/node"] if secure else [os.environ["OPEN_SERVERS"]]
        self.process = subprocess.Popen([os.environ["MEANDER"], "gateway", "--listen", address, "--join", *target])
        token, ca = (Path(keys, "read/token").read_text(), f"{keys}/read/ca.pem") if secure else (None, None)
        with Client(self.url, token=token, ca=ca, timeout_s=180) as client:
            client.layers()

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.process.kill()
        self.process.wait()


class Relay(ThreadingHTTPServer):
    """Does to each request what the next word of its script says, and then passes all on."""

    def __init__(self, target: str) -> None:
        super().__init__(("127.0.0.1", 0), RelayHandler)
        self.target = target
        self.url = f"http://127.0.0.1:{self.server_port}"
        self.script: list[str] = []
        self.after_loss: Callable[[], object] = lambda: None


FOREIGN = {
    "bad-gateway": (502, b"<html>Bad Gateway</html>"),
    "json-text": (502, b'{"error":"Bad Gateway"}'),
    "json-object": (502, b'{"error":{"code":502,"message":"Bad Gateway"}}'),
    "lookalike": (503, b'{"error":{"code":"unavailable","message":"no upstream"}}'),
    "timeout": (408, b""),
    "redirect": (303, b""),
    "portal": (200, b'{"ok":true}'),
}
"""What proxies answer in place of a gateway's reply."""


class RelayHandler(BaseHTTPRequestHandler):
    server: Relay

    def relay(self) -> None:
        action = self.server.script.pop(0) if self.server.script else "pass"
        body = self.rfile.read(int(self.headers.get("Content-Length", 0)))
        if action == "refuse":
            self.answer(429, b'{"error":{"code":"overloaded","message":"later"}}')
        elif action == "deny":
            self.answer(401, b'{"error":{"code":"unauthorized","message":"revoked"}}')
        elif action == "no-path":
            self.answer(404, b'{"error":{"code":"not_found","message":"no such path"}}')
        elif action == "refuse-first":
            self.answer(200, b'{"results":[{"error":{"code":"overloaded","message":"later"}}]}')
        else:
            time.sleep(0.2 if action == "delay" else 0)
            url = self.server.target + self.path
            reply = httpx.request(self.command, url, content=body, headers=self.headers.items(), timeout=60)
            if action in FOREIGN:
                self.answer(*FOREIGN[action], own=False)
            elif action == "lose":
                self.server.after_loss()
            else:
                self.answer(reply.status_code, reply.content)

    def answer(self, status: int, body: bytes, *, own: bool = True) -> None:
        self.send_response(status)
        self.send_header("Content-Length", str(len(body)))
        if own:
            self.send_header("X-Request-Id", "relay")
            self.send_header("Retry-After", "1")
        self.end_headers()
        self.wfile.write(body)

    do_GET = do_PUT = do_PATCH = do_DELETE = do_POST = relay


@pytest.fixture(scope="session")
def gateway() -> Iterator[Gateway]:
    with Gateway() as gateway:
        yield gateway


@pytest.fixture
def client(gateway: Gateway) -> Iterator[Client]:
    with Client(gateway.url, timeout_s=120) as client:
        yield client


@pytest.fixture
def relay(gateway: Gateway) -> Iterator[Relay]:
    with Relay(gateway.url) as relay:
        threading.Thread(target=relay.serve_forever, daemon=True).start()
        yield relay
        relay.shutdown()


@pytest.fixture
def layer() -> str:
    return uuid.uuid4().hex
