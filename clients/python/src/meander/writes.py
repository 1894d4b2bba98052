"""What a write asks for."""

import base64
from collections.abc import Mapping, Sequence
from dataclasses import dataclass
from numbers import Integral
from typing import Any, Literal, Self, TypedDict, Unpack

from .areas import GeoJson, geojson
from .errors import MeanderError, OutcomeUnknown
from .gateways import Request, item_request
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
    """One write of a batch. Make it with `put`, `patch` or `delete`."""

    op: Literal["put", "patch", "delete"]
    layer: str
    id: str
    options: Mapping[str, Any]

    @classmethod
    def put(cls, layer: str, id: str, **options: Unpack[PutOptions]) -> Self:
        return cls("put", layer, id, options)

    @classmethod
    def patch(cls, layer: str, id: str, **options: Unpack[PatchOptions]) -> Self:
        return cls("patch", layer, id, options)

    @classmethod
    def delete(cls, layer: str, id: str, **options: Unpack[Conditions]) -> Self:
        return cls("delete", layer, id, options)

    def body(self, key: str | None) -> dict[str, Any]:
        """The key is for a write that has none of its own."""
        body = dict(self.options)
        if key and body.get("key") is None:
            body["key"] = key
        if isinstance(body.get("value"), bytes):
            body["value_base64"] = base64.b64encode(body.pop("value")).decode()
        if isinstance(body.get("if_version"), Integral):
            body["if_version"] = str(body["if_version"])
        for name in ("where", "inside", "outside"):
            if isinstance(body.get(name), str):
                body[name] = [body[name]]
        if body.get("geometry") is not None:
            body["geometry"] = geojson(body["geometry"])
        return body

    def request(self, body: Mapping[str, Any]) -> Request:
        # A proxy may drop the body of a DELETE, and with it the conditions.
        if self.op == "delete":
            params = {name: value for name, value in body.items() if name != "key"}
            if None in params.values():
                raise TypeError("a condition of a delete is None")
            headers = {"Idempotency-Key": body["key"]} if "key" in body else {}
            return item_request("DELETE", self.layer, self.id, params, headers=headers)
        return item_request(self.op.upper(), self.layer, self.id, {}, body)


class Doubt:
    """Remembers whether any attempt at one write may have taken effect."""

    def __init__(self, key: str | None) -> None:
        self.key = key
        self._cause: MeanderError | None = None

    def note(self, error: MeanderError) -> MeanderError:
        """Returns what the caller must be told if this attempt is the last."""
        if isinstance(error, OutcomeUnknown):
            self._cause = error
        # These are recorded under the key, so no earlier attempt can have another outcome.
        if self._cause is None or (self.key and error.code in ("conflict", "not_found", "too_large")):
            return error
        then = "" if error is self._cause else f"; then {error}"
        unknown = OutcomeUnknown("outcome_unknown", self._cause.message + then)
        unknown.key = self.key
        return unknown
