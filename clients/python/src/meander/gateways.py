"""One attempt at a request, and when and where the next one goes."""

import json
import os
import random
import ssl
import time
from collections.abc import Iterator, Mapping, Sequence
from contextlib import contextmanager
from dataclasses import dataclass, field, replace
from typing import Any, Self

import httpx

from .arguments import encode, query, text
from .errors import STATUSES, MeanderError, OutcomeUnknown, error_of

FIRST_SILENCE_S = 3.0
FIRST_PAUSE_S = 0.05
LONGEST_PAUSE_S = 2.0

# Sockets take a body long before the gateway has it. So each so many bytes, up to what they hold, allow one more silence.
BYTES_PER_SILENCE = 768 << 10
SOCKET_BYTES = 4 << 20


@dataclass(frozen=True, slots=True)
class Request:
    """It shares nothing with the caller, so every attempt sends the same."""

    method: str
    path: str
    answer: str
    """A member that a gateway's reply has."""
    params: Mapping[str, list[str]] = field(default_factory=dict)
    body: bytes | None = None
    headers: Mapping[str, str] = field(default_factory=dict)

    @classmethod
    def of(cls, method: str, path: str, answer: str, params: Mapping[str, object], body: object = None) -> Self:
        return cls(method, path, answer, query(params), None if body is None else encode(body))

    def with_params(self, **params: object) -> Self:
        return replace(self, params={**self.params, **query(params)})


def layer_request(
    method: str, path: str, answer: str, layer: str, params: Mapping[str, object], body: object = None
) -> Request:
    # A path cannot hold the names "." and "..".
    return Request.of(method, "layers/-" + path, answer, {"layer": text("layer", layer), **params}, body)


class Gateways:
    """All calls go to one gateway, chosen at random, until it fails."""

    def __init__(self, urls: Sequence[str], token: str | None, tls: ssl.SSLContext | None, timeout_s: float) -> None:
        if not urls or any(httpx.URL(url).scheme not in ("http", "https") for url in urls):
            raise ValueError(f"give one or more URLs such as http://localhost:7400, not {urls!r}")
        self.urls = [url.rstrip("/") + "/v1/" for url in urls]
        self.current = random.randrange(len(urls))
        self.timeout_s = timeout_s
        # Compressing an answer costs a gateway more than the search does.
        bearer = {"Authorization": f"Bearer {token.strip()}"} if token else {}
        self._headers = {"Accept-Encoding": "identity"} | bearer
        self._tls = tls or httpx.create_ssl_context()
        self._pools: dict[int, httpx.Client] = {}

    @property
    def http(self) -> httpx.Client:
        """Each process has its own connections. On inherited ones, forked workers would read each other's replies."""
        if pool := self._pools.get(os.getpid()):
            return pool
        # A watch holds its connection, so a limit on them would starve the other calls.
        pool = httpx.Client(headers=self._headers, verify=self._tls, limits=httpx.Limits(max_connections=None))
        return self._pools.setdefault(os.getpid(), pool)


class Attempts:
    """The attempts of one call. None is sent once the call has made no progress for the client's timeout."""

    def __init__(self, gateways: Gateways, *, wait_s: float = 0, once: bool = False) -> None:
        """`wait_s` is how long a sound gateway may be silent. With `once`, none is given up before the timeout."""
        self._gateways = gateways
        self._wait_s = wait_s
        self._first_silence_s = gateways.timeout_s if once else FIRST_SILENCE_S
        self._used = gateways.current
        self.progressed()

    def progressed(self) -> None:
        self._since = time.monotonic(), time.time()
        self._silences = 0
        self._failures = 0

    def _left_s(self) -> float:
        """The monotonic clock stops while the machine sleeps, and the servers go on forgetting keys."""
        passed_s = max(time.monotonic() - self._since[0], time.time() - self._since[1])
        return self._gateways.timeout_s + self._wait_s - passed_s

    def send(self, request: Request, *, changes: bool = False) -> Any:  # noqa: ANN401
        with self.open(request, changes=changes) as response:
            reply = _parse(response)
            if request.answer not in reply:
                raise _foreign(response, changes)
            return reply

    @contextmanager
    def open(self, request: Request, *, changes: bool = False) -> Iterator[httpx.Response]:
        """Any failure, also in reading the reply, is raised as a MeanderError."""
        self._used = self._gateways.current
        url = self._gateways.urls[self._used]
        wait_s = self._patience_s() * (1 + min(len(request.body or b""), SOCKET_BYTES) / BYTES_PER_SILENCE)
        try:
            with self._gateways.http.stream(
                request.method,
                url + request.path,
                params=request.params,
                content=request.body,
                headers=request.headers,
                timeout=httpx.Timeout(wait_s, connect=min(FIRST_SILENCE_S, wait_s)),
                extensions={"trace": self._refuse_late},
            ) as response:
                if not response.is_success:
                    raise _refusal(response, changes)
                yield response
        except httpx.InvalidURL as cause:
            raise MeanderError("too_large", f"the request does not fit in a URL: {cause}") from cause
        except httpx.LocalProtocolError as cause:
            raise MeanderError("invalid", "the token cannot be sent in a header") from cause
        except httpx.RequestError as cause:
            self._silences += isinstance(cause, httpx.TimeoutException)
            sent = not isinstance(cause, httpx.ConnectError | httpx.ConnectTimeout | httpx.ProxyError)
            raise _lost(f"{url}: {cause!r}", changes and sent) from cause

    def _patience_s(self) -> float:
        """It doubles once each gateway has been silent. The last attempt gets all the time that is left."""
        rounds = self._silences // len(self._gateways.urls)
        silence_s = self._wait_s + self._first_silence_s * 2**rounds
        left_s = max(self._left_s(), FIRST_PAUSE_S)
        return left_s if left_s < (3 if rounds else 1) * silence_s else silence_s

    def _refuse_late(self, event: str, _: object) -> None:
        """This process may have been paused, even while it connected, until the write's key was forgotten."""
        if event.endswith("send_request_headers.started") and self._left_s() <= 0:
            raise MeanderError("unavailable", "the time ran out before the request could be sent")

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
        if pause_s + FIRST_PAUSE_S >= self._left_s():
            return False
        time.sleep(pause_s)
        return True


def _parse(response: httpx.Response) -> dict[str, Any]:
    """Empty unless the body is a JSON object."""
    try:
        reply = json.loads(response.read())
    except ValueError:
        return {}
    return reply if isinstance(reply, dict) else {}


def _refusal(response: httpx.Response, changes: bool) -> MeanderError:
    match reply := _parse(response):
        case {"error": {"code": str(code), "message": str()}} if (
            response.status_code in STATUSES.get(code, ()) and "X-Request-Id" in response.headers
        ):
            error = error_of(reply)
            # Only a proxy names itself, and it may have sent a PUT or DELETE to another gateway first.
            proxied = "Server" in response.headers or "Via" in response.headers
            if error.is_transient and proxied and response.request.method in ("PUT", "DELETE"):
                error = _lost(f"{error}, though a proxy may have sent it elsewhere before", changes)
        case _:
            error = _foreign(response, changes)
    seconds = response.headers.get("Retry-After", "")
    error.retry_after_s = int(seconds) if seconds.isdecimal() else 0
    return error


def _foreign(response: httpx.Response, changes: bool) -> MeanderError:
    """A proxy's reply does not say what has become of the request."""
    status = f"{response.status_code} {response.reason_phrase}"
    return _lost(f"{response.url.host} answered {status}, and not as a gateway does", changes)


def _lost(message: str, in_doubt: bool) -> MeanderError:
    return OutcomeUnknown("outcome_unknown", message) if in_doubt else MeanderError("unavailable", message)
