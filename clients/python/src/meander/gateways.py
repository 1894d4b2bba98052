"""One attempt at a request, and when and where the next one goes."""

import json
import random
import ssl
import time
from collections.abc import Iterator, Mapping, Sequence
from contextlib import contextmanager
from dataclasses import dataclass, field
from typing import Any

import httpx

from .errors import MeanderError, OutcomeUnknown, error_of

FIRST_SILENCE_S = 3.0
FIRST_PAUSE_S = 0.05
LONGEST_PAUSE_S = 2.0


@dataclass(frozen=True, slots=True)
class Request:
    method: str
    path: str
    params: Mapping[str, Any] = field(default_factory=dict)
    body: object = None
    headers: Mapping[str, str] = field(default_factory=dict)


def item_request(
    method: str,
    layer: str,
    id: str,
    params: Mapping[str, Any],
    body: object = None,
    headers: Mapping[str, str] | None = None,
) -> Request:
    # A path cannot hold the names "." and "..".
    return Request(method, "layers/-/items/-", {"layer": layer, "id": id, **params}, body, headers or {})


def encode(body: object) -> bytes:
    return json.dumps(body, separators=(",", ":"), ensure_ascii=False, allow_nan=False, default=_plain).encode()


def _plain(value: Any) -> object:  # noqa: ANN401
    """The cells of a data frame are NumPy's own numbers and booleans."""
    if not hasattr(value, "item"):
        raise TypeError(f"a {type(value).__name__} cannot be stored")
    return value.item()


class Gateways:
    """All calls go to one gateway, chosen at random, until it fails."""

    def __init__(self, urls: Sequence[str], token: str | None, tls: ssl.SSLContext | None, timeout_s: float) -> None:
        if not urls or any(httpx.URL(url).scheme not in ("http", "https") for url in urls):
            raise ValueError(f"give one or more URLs such as http://localhost:7400, not {urls!r}")
        self.urls = [url.rstrip("/") + "/v1/" for url in urls]
        self.current = random.randrange(len(urls))
        self.timeout_s = timeout_s
        # Compressing an answer costs a gateway more than the search does.
        headers = {"Accept-Encoding": "identity"} | ({"Authorization": f"Bearer {token.strip()}"} if token else {})
        # A watch holds its connection, so a limit on them would starve the other calls.
        self.http = httpx.Client(headers=headers, verify=tls or True, limits=httpx.Limits(max_connections=None))


class Attempts:
    """The attempts of one call, which end once it has made no progress for the client's timeout."""

    def __init__(self, gateways: Gateways, *, wait_s: float = 0, once: bool = False) -> None:
        """`wait_s` is how long a sound gateway may be silent. With `once`, none is given up before the timeout."""
        self._gateways = gateways
        self._wait_s = wait_s
        self._first_silence_s = gateways.timeout_s if once else FIRST_SILENCE_S
        self._used = gateways.current
        self.progressed()

    def progressed(self) -> None:
        self._deadline = time.monotonic() + self._gateways.timeout_s + self._wait_s
        self._silence_s = self._first_silence_s
        self._failures = 0

    def send(self, request: Request, *, changes: bool = False) -> Any:  # noqa: ANN401
        with self.open(request, changes=changes) as response:
            return json.loads(response.read())

    @contextmanager
    def open(self, request: Request, *, changes: bool = False) -> Iterator[httpx.Response]:
        """Any failure, also in reading the reply, is raised as a MeanderError."""
        self._used = self._gateways.current
        url = self._gateways.urls[self._used]
        left_s = max(self._deadline - time.monotonic(), FIRST_PAUSE_S)
        try:
            with self._gateways.http.stream(
                request.method,
                url + request.path,
                params={name: value for name, value in request.params.items() if value is not None},
                content=None if request.body is None else encode(request.body),
                headers=[(name.encode(), value.encode()) for name, value in request.headers.items()],
                timeout=httpx.Timeout(
                    min(self._wait_s + self._silence_s, left_s), connect=min(FIRST_SILENCE_S, left_s)
                ),
            ) as response:
                if not response.is_success:
                    raise _refusal(response, changes)
                yield response
        except httpx.LocalProtocolError as cause:
            raise MeanderError("invalid", "a key or token cannot be sent in a header") from cause
        except httpx.TransportError as cause:
            if isinstance(cause, httpx.TimeoutException):
                self._silence_s *= 2
            sent = not isinstance(cause, httpx.ConnectError | httpx.ConnectTimeout)
            raise _lost(f"{url}: {cause!r}", changes and sent) from cause

    def retry(self, error: MeanderError) -> bool:
        """Waits until the next attempt is due. False if there is to be none."""
        if not error.is_transient:
            return False
        count = len(self._gateways.urls)
        if self._gateways.current == self._used:
            self._gateways.current = (self._used + 1) % count
        self._failures += 1
        # Each gateway gets one attempt before the pauses grow.
        pause_s = min(FIRST_PAUSE_S * 2 ** min(self._failures // count, 10), LONGEST_PAUSE_S) * random.random()
        pause_s += error.retry_after_s * random.uniform(1, 1.5)
        if time.monotonic() + pause_s >= self._deadline:
            return False
        time.sleep(pause_s)
        return True


def _refusal(response: httpx.Response, changes: bool) -> MeanderError:
    try:
        error = error_of(json.loads(response.read()))
    except (ValueError, KeyError, TypeError):
        # It is not a gateway's reply, but that of a proxy.
        message = f"{response.url.host} answered {response.status_code} {response.reason_phrase}"
        code = {401: "unauthorized", 403: "unauthorized", 429: "overloaded"}.get(response.status_code, "invalid")
        error = _lost(message, changes) if response.is_server_error else MeanderError(code, message)
    seconds = response.headers.get("Retry-After", "")
    error.retry_after_s = int(seconds) if seconds.isdecimal() else 0
    return error


def _lost(message: str, in_doubt: bool) -> MeanderError:
    return OutcomeUnknown("outcome_unknown", message) if in_doubt else MeanderError("unavailable", message)
