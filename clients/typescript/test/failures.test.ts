import assert from "node:assert/strict";
import { randomUUID } from "node:crypto";
import { once } from "node:events";
import { createServer } from "node:http";
import type { AddressInfo } from "node:net";
import { test } from "node:test";
import { setTimeout } from "node:timers/promises";
import { Client, type MeanderError } from "meander-client";
import { all, FOREIGN, freePort, PATIENT, relay, startGateway } from "./gateways.js";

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

for (const fault of ["lose", ...Object.keys(FOREIGN)]) {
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

test("a proxy's reply is no outcome, and a wrong path ends no doubt", async () => {
  const layer = await newCounter();
  for (const fault of Object.keys(FOREIGN)) {
    const app = new Client(url, { fetch: relay([fault]), requestKeys: false });
    await assert.rejects(app.patch(layer, "counter", ADD), { code: "outcome_unknown" }, fault);
  }
  const app = new Client(url, { fetch: relay(["lose", "no-path"]) });
  await assert.rejects(app.patch(layer, "counter", ADD), { code: "outcome_unknown" });
});

test("a put that is refused through a proxy may be its repeat", async () => {
  const app = new Client(url, { fetch: relay(["refuse"]), timeoutMs: 1000 });
  await assert.rejects(app.put("bikes", "a", { lat: 10, lon: 20 }), { code: "outcome_unknown" });
});

test("a redirect is no success", async (context) => {
  const layer = await newCounter();
  const proxy = createServer((request, reply) => reply.writeHead(303, { Location: url + request.url }).end());
  await once(proxy.listen(0, "127.0.0.1"), "listening");
  context.after(() => proxy.close());
  const app = new Client(`http://127.0.0.1:${(proxy.address() as AddressInfo).port}`, { timeoutMs: 1000 });
  await assert.rejects(app.patch(layer, "counter", ADD), { code: "outcome_unknown" });
});

test("a drop whose reply is lost spares what is saved after it", async () => {
  const layer = await newCounter();
  const refill = (): Promise<unknown> => client.put(layer, "new", { lat: 10, lon: 20 });
  await new Client(url, { fetch: relay(["pass", "lose"], refill) }).drop(layer);
  assert.deepEqual(
    (await all(client.items(layer))).map((item) => item.id),
    ["new"],
  );
});

test("a caller that wakes after its timeout sends nothing", async (context) => {
  const layer = await newCounter();
  const script = ["lose", "pass"];
  const tomorrow = Date.now() + 86_400_000;
  // The clock moves on at the pause between attempts.
  const wake = (): unknown => setImmediate(() => context.mock.method(Date, "now", () => tomorrow));
  context.mock.method(Math, "random", () => 0.9);
  await assert.rejects(new Client(url, { fetch: relay(script, wake) }).patch(layer, "counter", ADD), {
    code: "outcome_unknown",
  });
  assert.deepEqual(script, ["pass"]);
});

test("a repeat sends what the call was given", async () => {
  const layer = await newCounter();
  const fields = { n: 1 };
  const patched = new Client(url, { fetch: relay(["refuse"]) }).patch(layer, "counter", { fields });
  fields.n = 2;
  await patched;
  assert.equal(await counted(layer), 1);
});

test("without keys no write has a method that proxies repeat", async () => {
  const methods: unknown[] = [];
  const noting: typeof fetch = (address, init) => (methods.push(init?.method), fetch(address, init));
  const app = new Client(url, { fetch: noting, requestKeys: false });
  const layer = randomUUID();
  await app.put(layer, "a", { lat: 10, lon: 20 });
  assert.equal((await app.delete(layer, "a")).deleted, true);
  assert.deepEqual(methods, ["POST", "POST"]);
});

test("a burst of calls queues, and others' answers are its progress", async () => {
  let open = 0;
  let most = 0;
  const slow: typeof fetch = async () => {
    most = Math.max(most, ++open);
    await setTimeout(100);
    open--;
    return Response.json({ layers: [] });
  };
  const app = new Client(url, { fetch: slow, timeoutMs: 2000 });
  await Promise.all(Array.from({ length: 64 * 25 }, () => app.layers()));
  assert.equal(most, 64);
});

/** A gateway that answers only for the list of layers. */
const partly: typeof fetch = async (address, init) => {
  if (!(address as string).endsWith("/layers?")) await setTimeout(60_000, 0, { signal: init?.signal ?? undefined });
  return Response.json({ layers: [] });
};

test("calls that wait for a range which is out do not hold up the others", async () => {
  const app = new Client(url, { fetch: partly });
  const end = new AbortController();
  let ended = 0;
  const stuck = Array.from({ length: 64 }, () => app.get("a", "b", { signal: end.signal }).finally(() => ended++));
  const given = new AbortController();
  const queued = app.layers({ signal: given.signal });
  const sound = Promise.all(Array.from({ length: 200 }, () => app.layers()));
  await setTimeout(1);
  given.abort();
  await assert.rejects(queued, { name: "AbortError" });
  await sound;
  assert.equal(ended, 0);
  end.abort();
  await Promise.allSettled(stuck);
});

test("a feed that cannot begin fails, so that later calls go on", async () => {
  const app = new Client(url, { fetch: partly });
  const feeds = [app.changes(), app.fences({ type: "FeatureCollection", features: [] })];
  const aborted = app.layers({ signal: AbortSignal.timeout(1) }).catch(() => "aborted");
  const later = app.layers();
  assert.equal(await Promise.race([aborted, setTimeout(1000)]), "aborted");
  await later;
  for (const feed of feeds) await assert.rejects(feed.next(), { code: "unavailable", message: /later calls/ });
});

test("a reply that keeps coming may outlast the timeout", async () => {
  const parts = [...'{"layers":[]}'];
  const trickle: typeof fetch = (_, init) => {
    const pull = async (body: ReadableStreamDefaultController<Uint8Array>): Promise<void> => {
      await setTimeout(200, undefined, { signal: init?.signal ?? undefined });
      if (parts.length === 0) body.close();
      else body.enqueue(Buffer.from(parts.shift() ?? ""));
    };
    return Promise.resolve(new Response(new ReadableStream({ pull })));
  };
  assert.equal((await new Client(url, { fetch: trickle, timeoutMs: 2000 }).layers()).size, 0);
});

test("a large request is allowed the time to be sent", async () => {
  const slow: typeof fetch = async (_, init) => {
    await setTimeout(1200, undefined, { signal: init?.signal ?? undefined });
    return Response.json({ version: "1" });
  };
  const app = new Client(url, { fetch: slow, timeoutMs: 1000 });
  assert.equal((await app.put("bikes", "a", { lat: 10, lon: 20, value: new Uint8Array(1 << 20) })).version, "1");
});

test("the time to make a batch is no silence", async (context) => {
  const layer = await newCounter();
  const now = performance.now.bind(performance);
  let skippedMs = 0;
  context.mock.method(performance, "now", () => now() + skippedMs);
  const fields = {
    get n(): number {
      skippedMs = 86_400_000;
      return 1;
    },
  };
  const distant: typeof fetch = (address, init) => setTimeout(200).then(() => fetch(address, init));
  await new Client(url, { fetch: distant }).batch([{ op: "patch", layer, id: "counter", fields }]);
  assert.equal(await counted(layer), 1);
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
