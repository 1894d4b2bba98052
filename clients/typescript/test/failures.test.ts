import assert from "node:assert/strict";
import { randomUUID } from "node:crypto";
import { test } from "node:test";
import { Client, type MeanderError } from "meander-client";
import { freePort, PATIENT, relay, startGateway } from "./gateways.js";

const { url } = await startGateway();
const client = new Client(url, PATIENT);
const ADD = { add: { n: 1 } };

async function newCounter(): Promise<string> {
  const layer = randomUUID();
  await client.put(layer, "counter", { lat: 10, lon: 20, fields: { n: 0 } });
  return layer;
}

async function counted(layer: string, through = client): Promise<unknown> {
  return (await through.get(layer, "counter"))?.fields.n;
}

for (const fault of ["SIGKILL", "SIGSTOP"] as const) {
  test(`writes count once and a watch misses none when their gateway gets ${fault}`, async (context) => {
    const layer = await newCounter();
    const doomed = await startGateway();
    context.mock.method(Math, "random", () => 0, { times: 1 });
    const app = new Client([doomed.url, url], PATIENT);
    const addMany = async (): Promise<void> => {
      for (let i = 0; i < 25; i++) await app.patch(layer, "counter", ADD);
    };
    let adders: Promise<void>[] = [];
    let next = 0;
    for await (const event of app.watch({ lat: 10, lon: 20, radiusM: 100 }, { layer })) {
      if (!("item" in event)) continue;
      assert.equal(event.item.fields.n, next++);
      if (next === 1) adders = Array.from({ length: 8 }, addMany);
      if (next === 50) doomed.child.kill(fault);
      if (next > 200) break;
    }
    await Promise.all(adders);
    assert.equal(await counted(layer), 200);
  });
}

for (const fault of ["lose", "bad-gateway"]) {
  test(`a write whose reply is lost counts once: ${fault}`, async () => {
    const layer = await newCounter();
    const app = (): Client => new Client(url, { fetch: relay([fault]) });
    assert.equal((await app().patch(layer, "counter", ADD)).replayed, true);
    assert.equal((await app().batch([{ op: "patch", layer, id: "counter", ...ADD }]))[0]?.replayed, true);
    assert.equal(await counted(layer), 2);
    assert.equal((await app().delete(layer, "counter")).deleted, true);
  });
}

test("doubt outlasts a later refusal, and the key ends it", async () => {
  const layer = await newCounter();
  const app = new Client(url, { fetch: relay(["lose", "deny"]) });
  const { code, key } = (await app.patch(layer, "counter", ADD).catch((error: unknown) => error)) as MeanderError;
  assert.equal(code, "outcome_unknown");
  assert.deepEqual((await client.patch(layer, "counter", { ...ADD, key })).fields, { n: 1 });
});

test("without keys a write in doubt is not repeated", async () => {
  const layer = await newCounter();
  const app = new Client(url, { fetch: relay(["refuse", "lose"]), requestKeys: false });
  await assert.rejects(app.patch(layer, "counter", ADD), { code: "outcome_unknown" });
  assert.equal(await counted(layer), 1);
});

test("a refused write of a batch stays before the next of its item", async () => {
  const layer = await newCounter();
  const app = new Client(url, { fetch: relay(["refuse-first"]) });
  await app.batch([1, 2].map((n) => ({ op: "patch", layer, id: "counter", fields: { n } })));
  assert.equal(await counted(layer), 2);
});

test("a refusal is not repeated before its Retry-After", async () => {
  const layer = await newCounter();
  const began = performance.now();
  assert.equal(await counted(layer, new Client(url, { fetch: relay(["refuse"]) })), 0);
  assert.ok(performance.now() - began >= 990);
});

test("a write that reaches nobody is not in doubt", async () => {
  const app = new Client(`http://127.0.0.1:${await freePort()}`, { timeoutMs: 5000 });
  await assert.rejects(app.delete("bikes", "a"), { code: "unavailable" });
});
