"""The calls."""

import json
import os
import ssl
import uuid
from collections.abc import Generator, Iterable, Iterator, Sequence
from dataclasses import replace
from typing import Any, Self, Unpack

from httpx_sse import EventSource

from .areas import Area, GeoJson, Match, geojson, request_in
from .batches import write_all
from .errors import BatchError, MeanderError, NotFound, OutcomeUnknown, error_of
from .gateways import Attempts, Gateways, Request, item_request
from .results import Change, ChangePage, Event, Item, Items, Saved
from .writes import Conditions, Doubt, PatchOptions, PutOptions, Write

KEYS_KEPT_S = 600
FEED_WAIT_S = 10
HEARTBEAT_S = 6


def _index_request(method: str, layer: str, field: str) -> Request:
    return Request(method, "layers/-/indexes/-", {"layer": layer, "field": field})


class Client:
    """Threads may share one. A call is repeated through other gateways until it has an outcome, or times out."""

    def __init__(
        self,
        urls: str | Sequence[str] = "http://localhost:7400",
        *,
        token: str | None = None,
        ca: str | os.PathLike[str] | None = None,
        timeout_s: float = 30,
        request_keys: bool = True,
    ) -> None:
        """`ca` is the cluster's ca.pem. Without `request_keys`, a write that may have happened is not repeated."""
        if not 0 < timeout_s <= KEYS_KEPT_S:
            raise ValueError(f"timeout_s must be above 0 and at most {KEYS_KEPT_S}, for which request keys are kept")
        tls = None if ca is None else ssl.create_default_context(cafile=ca)
        self._gateways = Gateways([urls] if isinstance(urls, str) else urls, token, tls, timeout_s)
        self._request_keys = request_keys

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    def close(self) -> None:
        self._gateways.http.close()

    def put(self, layer: str, id: str, **options: Unpack[PutOptions]) -> Saved:
        """Inserts the item, or replaces all of it."""
        return self._write(Write.put(layer, id, **options))

    def patch(self, layer: str, id: str, **options: Unpack[PatchOptions]) -> Saved:
        """Changes only what is given."""
        return self._write(Write.patch(layer, id, **options))

    def delete(self, layer: str, id: str, **options: Unpack[Conditions]) -> Saved:
        return self._write(Write.delete(layer, id, **options))

    def batch(self, writes: Iterable[Write]) -> list[Saved]:
        """Any number of writes, not atomically. Those of one item apply in order. Raises BatchError if any fails."""
        bodies = [{"op": w.op, "layer": w.layer, "id": w.id, **w.body(self._new_key())} for w in writes]
        results = write_all(Attempts(self._gateways, once=not self._request_keys), bodies)
        saved = [result for result in results if isinstance(result, Saved)]
        if len(saved) < len(results):
            raise BatchError(results)
        return saved

    def drop(self, layer: str) -> None:
        """Deletes every item of the layer."""
        self._change(Request("DELETE", "layers/-", {"layer": layer}), Doubt(None), repeatable=True)

    def get(self, layer: str, id: str) -> Item | None:
        try:
            return Item.of(self._read(item_request("GET", layer, id, {})))
        except NotFound as error:
            # A wrong URL is not found either.
            if "has no item" in error.message:
                return None
            raise

    def search(
        self,
        area: Area,
        *,
        limit: int | None = None,
        order: str | None = None,
        values: bool = True,
        **match: Unpack[Match],
    ) -> Items:
        """The items in the area in no order, or with a limit the nearest of them, nearest first.

        With an `order` such as "price" or "-rating", they go by that numeric field instead.
        """
        params = {**match, "limit": limit, "order": order, "values": values, "versions": True}
        return Items(map(Item.of, self._read(request_in(area, None, params))["items"]))

    def along(
        self,
        route: GeoJson,
        radius_m: float,
        *,
        limit: int | None = None,
        order: str | None = None,
        values: bool = True,
        **match: Unpack[Match],
    ) -> Items:
        """The items within the radius of a LineString, in order along it unless another is given."""
        params = {**match, "radius_m": radius_m, "limit": limit, "order": order, "values": values, "versions": True}
        return Items(map(Item.of, self._read(Request("POST", "along", params, geojson(route)))["items"]))

    def nearest(
        self, area: Area, *, page_size: int = 1000, values: bool = True, **match: Unpack[Match]
    ) -> Iterator[Item]:
        """Nearest first, a page at a time. An item that moves meanwhile may come twice, or not at all."""
        return self._pages(request_in(area, None, {**match, "limit": page_size, "values": values, "versions": True}))

    def containing(
        self, lat: float, lon: float, *, values: bool = True, geometry: bool = False, **match: Unpack[Match]
    ) -> Items:
        """The shapes that contain the point, by layer and then id. Their outlines take a get of each."""
        params = {**match, "lat": lat, "lon": lon, "values": values, "geometry": geometry, "versions": True}
        return Items(map(Item.of, self._read(Request("GET", "containing", params))["items"]))

    def count(self, area: Area, **match: Unpack[Match]) -> int:
        return int(self._read(request_in(area, "count", match))["count"])

    def items(self, layer: str, *, page_size: int = 1000, values: bool = True) -> Iterator[Item]:
        """All of a layer, a page at a time. An item that exists throughout comes once, however it moves."""
        return self._pages(Request("GET", "layers/-/items", {"layer": layer, "limit": page_size, "values": values}))

    def lookup(
        self,
        layer: str,
        where: str | Sequence[str] = (),
        *,
        filter: str | None = None,
        page_size: int = 1000,
        values: bool = True,
    ) -> Iterator[Item]:
        """The items with a value in an indexed field, such as "user=u17". One that matches throughout comes once."""
        if not where and not filter:
            raise ValueError("a lookup needs a condition")
        params = {"layer": layer, "where": where, "filter": filter, "limit": page_size, "values": values}
        return self._pages(Request("GET", "layers/-/items", params))

    def create_index(self, layer: str, field: str) -> None:
        """Returns when it is ready. A build that outlasts the timeout goes on, and a repeat waits for it."""
        self._change(_index_request("PUT", layer, field), Doubt(None), repeatable=True)

    def drop_index(self, layer: str, field: str) -> None:
        self._change(_index_request("DELETE", layer, field), Doubt(None), repeatable=True)

    def indexes(self, layer: str) -> dict[str, bool]:
        """The indexed fields, and whether each is ready."""
        reply = self._read(Request("GET", "layers/-/indexes", {"layer": layer}))
        return {row["field"]: row["ready"] for row in reply["indexes"]}

    def layers(self) -> dict[str, int]:
        """The number of items in each."""
        return {row["layer"]: row["count"] for row in self._read(Request("GET", "layers"))["layers"]}

    def changes(
        self, layer: str | Sequence[str] = (), *, cursor: str | None = None, snapshot: bool = False, follow: bool = True
    ) -> Iterator[ChangePage]:
        """Every change from the cursor on. Without one: from now, or with `snapshot` every item first.

        It ends only without `follow`, once it has caught up.
        """
        wait_s = FEED_WAIT_S if follow else 0
        while True:
            start = {"cursor": cursor, "wait_s": wait_s} if cursor else {"start": "snapshot" if snapshot else None}
            reply = self._read(Request("GET", "changes", {"layer": layer, **start}), wait_s)
            cursor = reply["cursor"]
            yield ChangePage([Change.of(row) for row in reply["changes"]], reply["cursor"], reply["more"])
            if not follow and not reply["more"]:
                return

    def watch(
        self, area: Area, *, cursor: str | None = None, values: bool = True, **match: Unpack[Match]
    ) -> Generator[Event, None, None]:
        """The items of an area, and then each that enters it, changes in it or leaves it."""
        return self._events(request_in(area, "watch", {**match, "values": values}), cursor)

    def fences(
        self, fences: GeoJson, *, layer: str | Sequence[str] = (), cursor: str | None = None
    ) -> Generator[Event, None, None]:
        """Each item that enters or leaves a feature of this FeatureCollection."""
        return self._events(Request("POST", "fences", {"layer": layer}, geojson(fences)), cursor)

    def _new_key(self) -> str | None:
        return uuid.uuid4().hex if self._request_keys else None

    def _write(self, write: Write) -> Saved:
        body = write.body(self._new_key())
        return Saved.of(self._change(write.request(body), Doubt(body.get("key")), repeatable="key" in body))

    def _change(self, request: Request, doubt: Doubt, *, repeatable: bool) -> Any:  # noqa: ANN401
        attempts = Attempts(self._gateways, once=not repeatable)
        while True:
            try:
                return attempts.send(request, changes=True)
            except MeanderError as error:
                told = doubt.note(error)
                if not attempts.retry(error) or (isinstance(error, OutcomeUnknown) and not repeatable):
                    raise told from error.__cause__

    def _read(self, request: Request, wait_s: float = 0) -> Any:  # noqa: ANN401
        attempts = Attempts(self._gateways, wait_s=wait_s)
        while True:
            try:
                return attempts.send(request)
            except MeanderError as error:
                if not attempts.retry(error):
                    raise

    def _pages(self, request: Request) -> Iterator[Item]:
        while True:
            reply = self._read(request)
            yield from map(Item.of, reply["items"])
            if not reply.get("next"):
                return
            request = replace(request, params={**request.params, "after": reply["next"]})

    def _events(self, request: Request, cursor: str | None) -> Generator[Event, None, None]:
        attempts = Attempts(self._gateways, wait_s=HEARTBEAT_S)
        while True:
            params = {**request.params, "cursor": cursor}
            try:
                with attempts.open(replace(request, params=params, headers={"Accept": "text/event-stream"})) as reply:
                    for event in EventSource(reply).iter_sse():
                        if event.event == "error":
                            raise error_of(event.json())
                        cursor = event.id
                        yield Event.of(event.event, cursor, json.loads(event.data))
                        attempts.progressed()
                raise MeanderError("unavailable", "the gateway has ended the stream")
            except MeanderError as error:
                if not attempts.retry(error):
                    raise
