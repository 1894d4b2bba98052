"""nginx before two gateways, of which the first loses a reply."""

import re
import subprocess
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

import httpx
import pytest
from conftest import Relay, free_port

from meander import Circle, Client, OutcomeUnknown, Write

MANUAL = re.findall(r"```nginx\n(.*?)```", (Path(__file__).parents[3] / "docs/http.md").read_text(), re.DOTALL)[0]
DEFAULTS = re.sub(r" *(proxy_next_upstream|client_max_body_size|large_client_header_buffers).*\n", "", MANUAL)
TEMPORARY = " ".join(f"{kind}_temp_path {kind};" for kind in ("client_body", "proxy", "fastcgi", "uwsgi", "scgi"))


@contextmanager
def nginx(folder: Path, settings: str, relay: Relay) -> Iterator[str]:
    address = f"127.0.0.1:{free_port()}"
    settings = settings.replace("listen 8080", f"listen {address}")
    settings = settings.replace("gateway-1:7400", relay.url.removeprefix("http://"))
    settings = settings.replace("gateway-2:7400", relay.target.removeprefix("http://") + " backup")
    process = "user root; daemon off; master_process off; pid nginx.pid; events {}"
    (folder / "nginx.conf").write_text(f"{process} http {{ access_log off; {TEMPORARY} {settings} }}")
    with subprocess.Popen(["nginx", "-e", "stderr", "-p", folder, "-c", "nginx.conf"]) as server:
        try:
            Client(f"http://{address}").layers()
            yield f"http://{address}"
        finally:
            server.kill()


def test_the_client_is_safe_behind_the_defaults(tmp_path: Path, relay: Relay, layer: str) -> None:
    with nginx(tmp_path, DEFAULTS, relay) as url:
        Client(url).batch(Write.put(layer, str(i), lat=10, lon=20, value="x" * 2000) for i in range(1000))
        relay.script = ["lose"]
        with pytest.raises(OutcomeUnknown):
            Client(url, request_keys=False).put(layer, "lock", lat=10, lon=20, if_absent=True)


def test_the_manuals_settings_repeat_no_write_and_pass_large_requests(tmp_path: Path, relay: Relay, layer: str) -> None:
    with nginx(tmp_path, MANUAL, relay) as url:
        relay.script = ["lose"]
        lock = httpx.put(f"{url}/v1/layers/{layer}/items/lock?if_absent=true", json={"lat": 10, "lon": 20})
        assert lock.status_code == 502

        client = Client(url)
        client.put(layer, "a", lat=10, lon=20, value=b"\xff" * (1 << 20), fields={"id": f"{7:036}"})
        ids = ",".join(f"'{i:036}'" for i in range(250))
        assert next(client.watch(Circle(10, 20, 9), layer=layer, filter=f"id IN ({ids})")).type == "enter"
