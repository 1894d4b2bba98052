"""What a write asks for."""

import base64
import json
import re
from collections.abc import Mapping, Sequence
from dataclasses import dataclass, replace
from numbers import Integral
from typing import Any, Literal, Self, TypedDict, Unpack

from .areas import GeoJson, geojson
from .arguments import encode, fields, text, texts
from .errors import MeanderError, OutcomeUnknown
from .gateways import Request, layer_request
from .results import Field


class Conditions(TypedDict, total=False):
    if_version: int
    if_absent: bool
    if_present: bool
    where: str | Sequence[str]
    filter: str
    key: str
    """Makes your own repeats of the call safe too. By default each call gets a new one."""


class Contents(Conditions, total=False):
    lat: float
    lon: float
    value: str | bytes
    ttl_s: float
    inside: str | Sequence[str]
    """Layers, in each of which some shape must contain the position."""
    outside: str | Sequence[str]
    """Layers in which none may."""


class PutOptions(Contents, total=False):
    fields: Mapping[str, Field]
    geometry: GeoJson
    """A Polygon or MultiPolygon. Only a put with one may leave out `lat` and `lon`."""


class PatchOptions(Contents, total=False):
    fields: Mapping[str, Field | None]
    """None removes a field."""
    add: Mapping[str, float]
    geometry: GeoJson | None
    """None makes a shape a plain item."""
    upsert: bool


@dataclass(frozen=True, slots=True)
class Write:
    """One write of a batch. Make it with `put`, `patch` or `delete`, which copy what they are given."""

    op: Literal["put", "patch", "delete"]
    layer: str
    id: str
    options: Mapping[str, Any]
    """As a gateway reads them."""

    @classmethod
    def put(cls, layer: str, id: str, **options: Unpack[PutOptions]) -> Self:
        return cls("put", text("layer", layer), text("id", id), _members(options))

    @classmethod
    def patch(cls, layer: str, id: str, **options: Unpack[PatchOptions]) -> Self:
        return cls("patch", text("layer", layer), text("id", id), _members(options))

    @classmethod
    def delete(cls, layer: str, id: str, **options: Unpack[Conditions]) -> Self:
        if any(value is None for name, value in options.items() if name != "key"):
            raise TypeError("a condition of a delete is None")
        return cls("delete", text("layer", layer), text("id", id), _members(options))

    @property
    def key(self) -> str | None:
        return self.options.get("key")

    def keyed(self, key: str | None) -> Self:
        """The key is for a write that has none of its own."""
        return self if key is None or self.key is not None else replace(self, options={**self.options, "key": key})

    def in_batch(self) -> bytes:
        return encode({**self.options, "op": self.op, "layer": self.layer, "id": self.id})

    def request(self) -> Request | None:
        """None if it is only safe in a batch: proxies repeat a PUT or DELETE, and a header may not keep its key."""
        if self.op == "patch" or (self.op == "put" and self.key is not None):
            return layer_request(self.op.upper(), "/items/-", "version", self.layer, {"id": self.id}, self.options)
        if self.key is None or not re.fullmatch("[!#-~]+", self.key):
            return None
        # A proxy may drop the body of a DELETE, and with it the conditions.
        request = layer_request(
            "DELETE", "/items/-", "deleted", self.layer, {**self.options, "id": self.id, "key": None}
        )
        return replace(request, headers={"Idempotency-Key": self.key})


def _members(options: Mapping[str, Any]) -> dict[str, Any]:
    """Unknown names and None are passed on, for the gateway to judge."""
    members: dict[str, Any] = {}
    for name, value in options.items():
        if value is None:
            members[name] = None
        elif name == "value" and isinstance(value, bytes | bytearray | memoryview):
            members["value_base64"] = base64.b64encode(value).decode()
        elif name == "if_version" and isinstance(value, Integral):
            members[name] = str(int(value))
        elif name in ("where", "inside", "outside"):
            members[name] = texts(name, value)
        elif name in ("fields", "add"):
            members[name] = fields(name, value)
        elif name == "key":
            members[name] = text(name, value)
        elif isinstance(value, str | int | float):
            members[name] = value
        else:
            members[name] = json.loads(encode(geojson(value) if name == "geometry" else value))
    return members


class Doubt:
    """Remembers whether any attempt at one write may have taken effect."""

    def __init__(self, key: str | None) -> None:
        self.key = key
        self._cause: MeanderError | None = None

    def note(self, error: MeanderError) -> MeanderError:
        """Returns what the caller must be told if this attempt is the last."""
        if isinstance(error, OutcomeUnknown):
            self._cause = error
        if self._cause is None or (self.key and _is_recorded(error)):
            return error
        then = "" if error is self._cause else f"; then {error}"
        unknown = OutcomeUnknown("outcome_unknown", self._cause.message + then)
        unknown.key = self.key
        return unknown


def _is_recorded(error: MeanderError) -> bool:
    """Whether no earlier attempt under the key can have another outcome. A wrong URL is not found either."""
    return error.replayed or error.code == "conflict" or error.message.startswith("there is no item")
