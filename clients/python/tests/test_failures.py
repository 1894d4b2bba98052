import json
import multiprocessing
import signal
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing
from typing import Any

import pytest
from conftest import FOREIGN, Gateway, Relay, free_port

from meander import Circle, Client, MeanderError, OutcomeUnknown, Write


def counted(client: Client, layer: str) -> object:
    item = client.get(layer, "counter")
    assert item is not None
    return item.fields["n"]


@pytest.fixture(autouse=True)
def counter(client: Client, layer: str) -> None:
    client.put(layer, "counter", lat=10, lon=20, fields={"n": 0})


@pytest.mark.parametrize("fault", [signal.SIGKILL, signal.SIGSTOP])
def test_writes_count_once_and_a_watch_misses_none_when_their_gateway_fails(
    client: Client, gateway: Gateway, layer: str, fault: signal.Signals
) -> None:
    with Gateway() as doomed, Client([doomed.url, gateway.url], timeout_s=120) as app, ThreadPoolExecutor(8) as pool:
        app._gateways.current = 0
        with closing(app.watch(Circle(10, 20, 100), layer=layer)) as events:
            seen = (event.change.item.fields["n"] for event in events if event.change and event.change.item)
            assert next(seen) == 0
            adds = [pool.submit(app.patch, layer, "counter", add={"n": 1}) for _ in range(200)]
            assert [next(seen) for _ in range(50)] == list(range(1, 51))
            doomed.process.send_signal(fault)
            assert [next(seen) for _ in range(150)] == list(range(51, 201))
        assert len({add.result().version for add in adds}) == 200
    assert counted(client, layer) == 200


@pytest.mark.parametrize("fault", ["lose", *FOREIGN])
def test_a_write_whose_reply_is_lost_counts_once(client: Client, relay: Relay, layer: str, fault: str) -> None:
    app = Client(relay.url)
    relay.script = [fault]
    assert app.patch(layer, "counter", add={"n": 1}).replayed
    relay.script = [fault]
    assert app.batch([Write.patch(layer, "counter", add={"n": 1})])[0].replayed
    assert counted(client, layer) == 2
    relay.script = [fault]
    assert app.delete(layer, "counter").deleted


def test_doubt_outlasts_a_later_refusal_and_the_key_ends_it(client: Client, relay: Relay, layer: str) -> None:
    relay.script = ["lose", "deny"]
    with pytest.raises(OutcomeUnknown, match="revoked") as unknown:
        Client(relay.url).patch(layer, "counter", add={"n": 1})
    assert unknown.value.key is not None
    assert client.patch(layer, "counter", add={"n": 1}, key=unknown.value.key).fields == {"n": 1}


@pytest.mark.parametrize("fault", FOREIGN)
def test_a_proxys_reply_is_no_outcome(relay: Relay, layer: str, fault: str) -> None:
    relay.script = [fault]
    with pytest.raises(OutcomeUnknown):
        Client(relay.url, request_keys=False).patch(layer, "counter", add={"n": 1})


def test_a_put_that_is_refused_through_a_proxy_may_be_its_repeat(relay: Relay, layer: str) -> None:
    relay.script = ["refuse"]
    with pytest.raises(OutcomeUnknown, match="overloaded"):
        Client(relay.url, timeout_s=1).put(layer, "a", lat=10, lon=20)


def test_a_wrong_path_ends_no_doubt(relay: Relay, layer: str) -> None:
    relay.script = ["lose", "no-path"]
    with pytest.raises(OutcomeUnknown):
        Client(relay.url).patch(layer, "counter", add={"n": 1})


def test_a_drop_whose_reply_is_lost_spares_what_is_saved_after_it(client: Client, relay: Relay, layer: str) -> None:
    relay.script = ["pass", "lose"]
    relay.after_loss = lambda: client.put(layer, "new", lat=10, lon=20)
    Client(relay.url).drop(layer)
    assert [item.id for item in client.items(layer)] == ["new"]


def test_a_caller_that_wakes_after_its_timeout_sends_nothing(
    relay: Relay, layer: str, monkeypatch: pytest.MonkeyPatch
) -> None:
    relay.script = ["lose", "pass"]
    tomorrow = time.time() + 86400
    monkeypatch.setattr(time, "sleep", lambda _: monkeypatch.setattr(time, "time", lambda: tomorrow))
    with pytest.raises(OutcomeUnknown):
        Client(relay.url).patch(layer, "counter", add={"n": 1})
    assert relay.script == ["pass"]


def test_the_time_to_make_a_batch_is_no_silence(relay: Relay, layer: str, monkeypatch: pytest.MonkeyPatch) -> None:
    monotonic, dumps = time.monotonic, json.dumps

    def slowly(body: object, **options: Any) -> str:  # noqa: ANN401
        monkeypatch.setattr(time, "monotonic", lambda: monotonic() + 86400)
        return dumps(body, **options)

    monkeypatch.setattr(json, "dumps", slowly)
    relay.script = ["delay"]
    assert Client(relay.url).batch([Write.delete(layer, "counter")])[0].deleted


def test_a_forked_process_leaves_its_parents_connection_alone(client: Client, layer: str) -> None:
    inherited = client._gateways.http

    def work() -> None:
        assert counted(client, layer) == 0
        assert client._gateways.http is not inherited

    child = multiprocessing.get_context("fork").Process(target=work)
    child.start()
    child.join()
    assert child.exitcode == 0
    assert counted(client, layer) == 0


def test_without_keys_a_write_in_doubt_is_not_repeated(client: Client, relay: Relay, layer: str) -> None:
    relay.script = ["refuse", "lose"]
    with pytest.raises(OutcomeUnknown):
        Client(relay.url, request_keys=False).patch(layer, "counter", add={"n": 1})
    assert counted(client, layer) == 1


def test_a_refused_write_of_a_batch_stays_before_the_next_of_its_item(client: Client, relay: Relay, layer: str) -> None:
    relay.script = ["refuse-first"]
    Client(relay.url).batch(Write.patch(layer, "counter", fields={"n": n}) for n in (1, 2))
    assert counted(client, layer) == 2


def test_a_refusal_is_not_repeated_before_its_retry_after(relay: Relay, layer: str) -> None:
    relay.script = ["refuse"]
    began = time.monotonic()
    assert counted(Client(relay.url), layer) == 0
    assert time.monotonic() - began >= 1


def test_a_write_that_reaches_nobody_is_not_in_doubt(layer: str) -> None:
    with pytest.raises(MeanderError) as failed:
        Client(f"http://127.0.0.1:{free_port()}", timeout_s=0.5).delete(layer, "counter")
    assert failed.value.code == "unavailable"
