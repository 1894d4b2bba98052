"""Where a search looks, and for what."""

from collections.abc import Mapping, Sequence
from dataclasses import asdict, dataclass
from typing import Any, Protocol, TypedDict

from .gateways import Request


@dataclass(frozen=True, slots=True)
class Circle:
    lat: float
    lon: float
    radius_m: float


@dataclass(frozen=True, slots=True)
class Box:
    south: float
    west: float
    north: float
    east: float


class HasGeoInterface(Protocol):
    @property
    def __geo_interface__(self) -> Mapping[str, Any]: ...


GeoJson = Mapping[str, Any] | HasGeoInterface
"""Parsed GeoJSON, a Shapely geometry or a GeoDataFrame."""

Area = Circle | Box | GeoJson


class Match(TypedDict, total=False):
    layer: str | Sequence[str]
    """By default all layers."""
    where: str | Sequence[str]
    filter: str


def geojson(shape: GeoJson) -> Mapping[str, Any]:
    return shape if isinstance(shape, Mapping) else shape.__geo_interface__


def request_in(area: Area, path: str | None, params: Mapping[str, Any]) -> Request:
    """Without a path it is the area's own kind of search."""
    if isinstance(area, Circle | Box):
        return Request("GET", path or ("near" if isinstance(area, Circle) else "box"), {**asdict(area), **params})
    return Request("POST", path or "within", params, geojson(area))
