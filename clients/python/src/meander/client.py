"""The calls."""

import json
import os
import ssl
import uuid
from collections.abc import Generator, Iterable, Iterator, Sequence
from contextlib import closing, suppress
from dataclasses import replace
from itertools import chain
from typing import Any, Self, Unpack, cast

from httpx_sse import EventSource, SSEError

from .areas import Area, GeoJson, Match, geojson, request_in
from .arguments import text
from .batches import write_all
from .errors import BatchError, Conflict, MeanderError, NotFound, OutcomeUnknown, error_of
from .gateways import Attempts, Gateways, Request, layer_request
from .results import Change, ChangePage, Event, Item, Items, Saved
from .writes import Conditions, Doubt, PatchOptions, PutOptions, Write

KEYS_KEPT_S = 600
FEED_WAIT_S = 10
HEARTBEAT_S = 6


def _index_request(method: str, answer: str, layer: str, field: str) -> Request:
    return layer_request(method, "/indexes/-", answer, layer, {"field": text("field", field)})


def _begun(events: Generator[Event, None, None]) -> Generator[Event, None, None]:
    """Waits for the first event now. A generator that has yet to start would not pass a `close` on."""

    def rest() -> Generator[Event | None, None, None]:
        with closing(events):
            first = next(events)
            yield None
            yield first
            yield from events

    begun = rest()
    next(begun)
    return cast(Generator[Event, None, None], begun)


class Client:
    """Threads and forks may share one. A call is repeated through other gateways until it has an outcome."""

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
        keyed = (write.keyed(self._new_key()) for write in writes)
        results = write_all(self._gateways, keyed, once=not self._request_keys)
        saved = [result for result in results if isinstance(result, Saved)]
        if len(saved) < len(results):
            raise BatchError(results)
        return saved

    def drop(self, layer: str) -> None:
        """Deletes every item of the layer."""
        try:
            name = self._read(layer_request("POST", "/drops", "drop", layer, {}))["drop"]
        except NotFound:
            name = None  # A gateway of 0.7.0 gives none, so its drop is not repeated.
        self._change(layer_request("DELETE", "", "deleted", layer, {"drop": name}), Doubt(None), repeatable=bool(name))

    def get(self, layer: str, id: str) -> Item | None:
        try:
            return Item.of(self._read(layer_request("GET", "/items/-", "version", layer, {"id": text("id", id)})))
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
        return Items(map(Item.of, self._read(Request.of("POST", "along", "items", params, geojson(route)))["items"]))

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
        return Items(map(Item.of, self._read(Request.of("GET", "containing", "items", params))["items"]))

    def count(self, area: Area, **match: Unpack[Match]) -> int:
        return int(self._read(request_in(area, "count", match))["count"])

    def items(self, layer: str, *, page_size: int = 1000, values: bool = True) -> Iterator[Item]:
        """All of a layer, a page at a time. An item that exists throughout comes once, however it moves."""
        return self._pages(layer_request("GET", "/items", "items", layer, {"limit": page_size, "values": values}))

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
        params = {"where": where, "filter": filter, "limit": page_size, "values": values}
        request = layer_request("GET", "/items", "items", layer, params)
        if not request.params.get("where") and not filter:
            raise ValueError("a lookup needs a condition")
        return self._pages(request)

    def create_index(self, layer: str, field: str) -> None:
        """Returns when it is ready. A build that outlasts the timeout goes on, and a repeat waits for it."""
        self._change(_index_request("PUT", "ready", layer, field), Doubt(None), repeatable=True)

    def drop_index(self, layer: str, field: str) -> None:
        self._change(_index_request("DELETE", "deleted", layer, field), Doubt(None), repeatable=True)

    def indexes(self, layer: str) -> dict[str, bool]:
        """The indexed fields, and whether each is ready."""
        reply = self._read(layer_request("GET", "/indexes", "indexes", layer, {}))
        return {row["field"]: row["ready"] for row in reply["indexes"]}

    def layers(self) -> dict[str, int]:
        """The number of items in each."""
        return {row["layer"]: row["count"] for row in self._read(Request("GET", "layers", "layers"))["layers"]}

    def changes(
        self,
        layer: str | Sequence[str] | None = None,
        *,
        cursor: str | None = None,
        snapshot: bool = False,
        follow: bool = True,
    ) -> Iterator[ChangePage]:
        """Every change from the cursor on. Without one: from now, or with `snapshot` every item first.

        It ends only without `follow`, once it has caught up.
        """
        request = Request.of("GET", "changes", "cursor", {"layer": layer, "cursor": cursor})
        pages = self._feed(request, snapshot, follow)
        return pages if cursor or snapshot else chain([next(pages)], pages)

    def watch(
        self, area: Area, *, cursor: str | None = None, values: bool = True, **match: Unpack[Match]
    ) -> Generator[Event, None, None]:
        """The items of an area, and then each that enters it, changes in it or leaves it."""
        return self._events(request_in(area, "watch", {**match, "values": values, "cursor": cursor}))

    def fences(
        self, fences: GeoJson, *, layer: str | Sequence[str] | None = None, cursor: str | None = None
    ) -> Generator[Event, None, None]:
        """Each item that enters or leaves a feature of this FeatureCollection, from the cursor on or from now."""
        events = self._events(Request.of("POST", "fences", "", {"layer": layer, "cursor": cursor}, geojson(fences)))
        return events if cursor else _begun(events)

    def _new_key(self) -> str | None:
        return uuid.uuid4().hex if self._request_keys else None

    def _write(self, write: Write) -> Saved:
        write = write.keyed(self._new_key())
        if request := write.request():
            return Saved.of(self._change(request, Doubt(write.key), repeatable=write.key is not None))
        [result] = write_all(self._gateways, [write], once=write.key is None)
        if isinstance(result, Saved):
            return result
        if isinstance(result, Conflict):
            with suppress(MeanderError):
                result.item = self.get(write.layer, write.id)
        raise result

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
            request = request.with_params(after=reply["next"])

    def _feed(self, request: Request, snapshot: bool, follow: bool) -> Iterator[ChangePage]:
        wait_s = FEED_WAIT_S if follow else 0
        while True:
            start = {"wait_s": wait_s} if "cursor" in request.params else {"start": "snapshot" if snapshot else None}
            reply = self._read(request.with_params(**start), wait_s)
            request = request.with_params(cursor=reply["cursor"])
            yield ChangePage([Change.of(row) for row in reply["changes"]], reply["cursor"], reply["more"])
            if not follow and not reply["more"]:
                return

    def _events(self, request: Request) -> Generator[Event, None, None]:
        attempts = Attempts(self._gateways, wait_s=HEARTBEAT_S)
        request = replace(request, headers={"Accept": "text/event-stream"})
        was_ready = False
        while True:
            process = os.getpid()
            try:
                with attempts.open(request) as reply, suppress(SSEError):
                    for event in EventSource(reply).iter_sse():
                        if event.event == "error":
                            raise error_of(event.json())
                        request = request.with_params(cursor=event.id)
                        # Each gateway gives one.
                        name = "message" if was_ready and event.event == "ready" else event.event
                        was_ready |= name == "ready"
                        yield Event.of(name, event.id, json.loads(event.data))
                        attempts.progressed()
                        if os.getpid() != process:
                            break
                raise MeanderError("unavailable", "the stream of events has ended")
            except MeanderError as error:
                if not attempts.retry(error):
                    raise
