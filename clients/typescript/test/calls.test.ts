import assert from "node:assert/strict";
import { randomUUID } from "node:crypto";
import { test } from "node:test";
import { BatchError, Client, MeanderError } from "meander-client";
import type { ChangePage, Conditions, Outline, Write } from "meander-client";
import { all, PATIENT, startGateway, tokenOf } from "./gateways.js";

const { url } = await startGateway();
const client = new Client(url, PATIENT);
const here = { lat: 10, lon: 20 };
const near = { ...here, radiusM: 5000 };

test("any name is put, got and deleted", async () => {
  const layer = randomUUID();
  for (const name of [".", "..", "a/b?c=d&e#f +%2F", "東京😀\u2028"]) {
    const { version } = await client.put(layer, name, { ...here, value: name });
    assert.deepEqual(await client.get(layer, name), { layer, id: name, ...here, value: name, fields: {}, version });
    assert.equal((await client.delete(layer, name, { key: name })).deleted, true);
    assert.equal(await client.get(layer, name), undefined);
  }
});

test("bytes and 64-bit numbers stay exact", async () => {
  const layer = randomUUID();
  const value = Uint8Array.of(255, 0);
  await client.put(layer, "a", { ...here, value, fields: { sim: 2n ** 63n - 2n, small: 7 }, ttlS: 3600 });
  const fields = { sim: 2n ** 63n - 1n, small: 7 };
  assert.deepEqual((await client.patch(layer, "a", { add: { sim: 1 } })).fields, fields);
  const [item] = await client.search(near, { layer });
  assert.deepEqual([item?.value, item?.fields, item?.distanceM, typeof item?.ttlS], [value, fields, 0, "number"]);
});

test("items are looked up once their field has an index", async () => {
  const layer = randomUUID();
  for (let n = 0; n < 9; n++) await client.put(layer, `${n}`, { ...here, fields: { user: `u${n % 2}`, n } });
  await assert.rejects(all(client.lookup(layer, { where: "user=u1" })), { code: "invalid" });
  await client.createIndex(layer, "user");
  assert.deepEqual(await client.indexes(layer), new Map([["user", true]]));
  const found = await all(client.lookup(layer, { where: ["user=u1", "n>1"], pageSize: 2 }));
  assert.deepEqual(found.map((item) => item.id).sort(), ["3", "5", "7"]);
  await client.dropIndex(layer, "user");
  assert.equal((await client.indexes(layer)).size, 0);
});

test("a failed condition brings the item", async () => {
  const layer = randomUUID();
  const { version } = await client.put(layer, "a", { ...here, fields: { state: "free" }, ifAbsent: true });
  await client.patch(layer, "a", { fields: { state: "taken" }, where: "state=free", ifVersion: version });
  await assert.rejects(client.delete(layer, "a", { where: "state=free" }), (error: MeanderError) => {
    return error.code === "conflict" && error.item?.fields.state === "taken";
  });
  await assert.rejects(client.delete(layer, "a", { ifVersion: version }), { code: "conflict" });
  await assert.rejects(client.patch(layer, "b", { value: "x" }), { code: "not_found" });
});

test("a shape is stored, looked up and required", async () => {
  const layer = randomUUID();
  const ring = JSON.parse("[[19, 9], [21, 9], [20, 11.5], [19, 9]]") as number[][];
  const geometry: Outline = { type: "Polygon", coordinates: [ring] };
  await client.put(layer, "z", { geometry });
  const [zone] = await client.containing(here, { layer, geometry: true });
  assert.deepEqual([zone?.id, zone?.geometry], ["z", geometry]);
  await client.batch([{ op: "put", layer, id: "a", ...here, inside: layer }]);
  await assert.rejects(client.patch(layer, "a", { ...here, outside: layer }), { code: "conflict", zones: ["z"] });
  await client.patch(layer, "z", { geometry: null });
  assert.deepEqual(await client.containing(here, { layer }), []);
});

test("mistakes are errors and change nothing", async () => {
  const layer = randomUUID();
  await client.put(layer, "a", { ...here, fields: { battery: 5 } });
  await assert.rejects(client.patch(layer, "a", { fields: { battery: NaN } }), /battery is NaN/);
  await assert.rejects(client.delete(layer, "a", { ifVerison: "1" } as Conditions), /ifVerison/);
  await assert.rejects(client.delete(layer, "\ud83d"), URIError);
  await assert.rejects(new Client(`${url}/v1`).get(layer, "a"), { code: "not_found" });
  assert.equal(await client.count(near, { layer, where: "battery=5" }), 1);
});

test("items come by a field or along a route", async () => {
  const layer = randomUUID();
  for (let n = 0; n < 6; n++) await client.put(layer, `${n}`, { lat: 10 + n / 1000, lon: 20, fields: { s: n % 3 } });
  const best = await client.search(near, { layer, order: "-s", limit: 3 });
  assert.equal(best.map((item) => item.id).join(), "2,5,1");
  const coordinates = [10.004, 10.002].map((lat) => [20, lat]);
  const found = await client.along({ type: "LineString", coordinates }, 5, { layer });
  assert.equal(found.map((item) => `${item.id}:${item.alongM?.toFixed()}`).join(), "4:0,3:111,2:222");
});

test("searches and pages find what a large batch wrote", async () => {
  const layer = randomUUID();
  const ids = Array.from({ length: 2500 }, (_, n) => String(n));
  await client.batch(ids.map((id, n) => ({ op: "put", layer, id, lat: 10 + n / 1e5, lon: 20, fields: { n } })));
  const idsOf = (items: { id: string }[]): string[] => items.map((item) => item.id);
  assert.deepEqual(idsOf(await client.search(near, { layer, limit: 3, filter: "n > 4" })), ["5", "6", "7"]);
  assert.deepEqual(idsOf(await all(client.nearest(near, { layer: [layer], pageSize: 500 }))), ids);
  assert.deepEqual(idsOf(await all(client.items(layer))).sort(), ids.toSorted());
  assert.equal((await client.search({ south: 9, west: 19, north: 10.000995, east: 21 }, { layer })).length, 100);
  // prettier-ignore
  const ring = [[19.999, 9], [20.001, 9], [20.001, 10.000995], [19.999, 10.000995], [19.999, 9]];
  assert.equal(await client.count({ type: "Polygon", coordinates: [ring] }, { layer }), 100);
  assert.equal((await client.layers()).get(layer), 2500);
  await client.drop(layer);
  assert.equal((await client.layers()).has(layer), false);
});

test("a batch may be larger than a request", async () => {
  const put = { op: "put", layer: randomUUID(), lat: -40, value: "x".repeat(1_000_000) } as const;
  assert.equal((await client.batch(Array.from({ length: 18 }, (_, i) => ({ ...put, id: `${i}`, lon: i })))).length, 18);
});

test("a batch goes on past a conflict", async () => {
  const put: Write = { op: "put", layer: randomUUID(), id: "a", ...here, ifAbsent: true };
  await assert.rejects(client.batch([put, put, { op: "delete", layer: put.layer, id: "a" }]), (error: BatchError) => {
    const codes = error.results.map((result) => (result instanceof MeanderError ? result.code : "saved"));
    assert.deepEqual(codes, ["saved", "conflict", "saved"]);
    return true;
  });
});

test("a feed gives the items and then each change", async () => {
  const layer = randomUUID();
  const opsOf = (pages: ChangePage[]): string[] => pages.flatMap((page) => page.changes.map((change) => change.op));
  await client.put(layer, "a", here);
  const pages = await all(client.changes({ layer, snapshot: true, follow: false }));
  assert.deepEqual(opsOf(pages), ["put"]);
  await client.put(layer, "b", here);
  await client.drop(layer);
  const cursor = pages.at(-1)?.cursor;
  assert.deepEqual(opsOf(await all(client.changes({ layer, cursor, follow: false }))), ["put", "drop"]);
});

test("any kind of bytes is a value, and what JSON would lose is refused", async () => {
  const layer = randomUUID();
  const { buffer } = Uint8Array.of(0, 255, 254);
  for (const value of [buffer.slice(1), new DataView(buffer, 1), new Int8Array(buffer, 1)]) {
    await client.put(layer, "a", { ...here, value });
    assert.deepEqual((await client.get(layer, "a"))?.value, Uint8Array.of(255, 254));
  }
  for (const patch of [{ value: new Blob(["x"]) }, { fields: new Map([["n", 1]]) }, { fields: { n: new Date(NaN) } }]) {
    await assert.rejects(client.patch(layer, "a", patch as never), TypeError);
  }
  await assert.rejects(client.put(layer, undefined as never, here), TypeError);
  await assert.rejects(client.search(near, { layer: null as never }), TypeError);
  await assert.rejects(client.search(near, { layer: [] }), /empty/);
  assert.throws(() => client.changes({ cursor: "" }), /empty/);
});

test("a feature's properties may hold what a field may not", async () => {
  const layer = randomUUID();
  await client.put(layer, "a", { ...here });
  const coordinates = [0, 0.001].map((east) => [here.lon + east, here.lat]);
  const properties = { recorded: new Date(), source: Buffer.of(1) };
  const route = { type: "Feature" as const, geometry: { type: "LineString" as const, coordinates }, properties };
  assert.equal((await client.along(route, 10, { layer })).length, 1);
});

test("a large double keeps its value", async () => {
  const layer = randomUUID();
  await client.put(layer, "a", { ...here, fields: { a: 2 ** 60, b: 2 ** 63 } });
  const { a, b } = (await client.get(layer, "a"))?.fields ?? {};
  assert.deepEqual([a, Number(b)], [2n ** 60n, 2 ** 63]);
});

test("a feed begins when it is asked for", async () => {
  const layer = randomUUID();
  const pages = client.changes({ layer });
  await client.put(layer, "a", { ...here });
  await pages.next();
  await client.delete(layer, "a");
  for await (const { changes } of pages) {
    if (changes.length === 0) continue;
    assert.equal(changes[0]?.op, "put");
    break;
  }
});

test("fences name the fence, and end with their signal", async () => {
  const layer = randomUUID();
  const geometry = { type: "Point" as const, coordinates: [20, 10] };
  const features = [{ type: "Feature" as const, id: "dock", properties: { radius_m: 30 }, geometry }];
  const end = new AbortController();
  const seen: unknown[] = [];
  const follow = async (): Promise<void> => {
    for await (const event of client.fences({ type: "FeatureCollection", features }, { layer, signal: end.signal })) {
      if (event.type === "ready")
        await client.batch([10, 11].map((lat) => ({ op: "put", layer, id: "a", lat, lon: 20 })));
      if ("fence" in event) seen.push([event.type, event.fence]);
      if (event.type === "leave") end.abort();
    }
  };
  await assert.rejects(follow, { name: "AbortError" });
  assert.deepEqual(seen, [
    ["enter", "dock"],
    ["leave", "dock"],
  ]);
});

test("a token goes over TLS", async () => {
  const layer = randomUUID();
  const { url } = await startGateway(true);
  await new Client(url, { ...PATIENT, token: tokenOf("write") }).put(layer, "a", here);
  const reader = new Client(url, { ...PATIENT, token: tokenOf("read") });
  await assert.rejects(reader.delete(layer, "a"), { code: "unauthorized" });
  assert.equal(await reader.count(near, { layer }), 1);
});
