/** Gateways of the servers that clients/test has started, and a relay that misbehaves. */
import { spawn, type ChildProcess } from "node:child_process";
import { once } from "node:events";
import { readFileSync } from "node:fs";
import { createServer, type AddressInfo } from "node:net";
import { after } from "node:test";
import { Client } from "meander-client";

const { MEANDER = "", OPEN_SERVERS = "", SECURE_SERVER = "", KEYS = "" } = process.env;
const started: ChildProcess[] = [];
after(() => started.forEach((child) => child.kill("SIGKILL")));

export const PATIENT = { timeoutMs: 180_000 };

export function tokenOf(role: string): string {
  return readFileSync(`${KEYS}/${role}/token`, "utf8");
}

export async function freePort(): Promise<number> {
  const server = createServer().listen(0, "127.0.0.1");
  await once(server, "listening");
  const { port } = server.address() as AddressInfo;
  await once(server.close(), "close");
  return port;
}

export async function startGateway(secure = false): Promise<{ url: string; child: ChildProcess }> {
  const address = `127.0.0.1:${await freePort()}`;
  const target = secure ? [SECURE_SERVER, `--credentials=${KEYS}/node`] : [OPEN_SERVERS];
  const child = spawn(MEANDER, ["gateway", "--listen", address, "--join", ...target], { stdio: "ignore" });
  started.push(child);
  const url = `${secure ? "https" : "http"}://${address}`;
  await new Client(url, { ...PATIENT, token: secure ? tokenOf("read") : undefined }).layers();
  return { url, child };
}

/** What proxies answer in place of a gateway's reply. */
export const FOREIGN: Record<string, [number, string]> = {
  "bad-gateway": [502, "<html>Bad Gateway</html>"],
  "json-text": [502, '{"error":"Bad Gateway"}'],
  "json-object": [502, '{"error":{"code":502,"message":"Bad Gateway"}}'],
  lookalike: [503, '{"error":{"code":"unavailable","message":"no upstream"}}'],
  timeout: [408, ""],
  portal: [200, '{"ok":true}'],
};

/** Does to each request what the next word of the script says, and then passes all on. */
export function relay(script: string[], afterLoss?: () => unknown): typeof fetch {
  const failure = (code: string): object => ({ error: { code, message: `${code} by the relay` } });
  const headers = { "X-Request-Id": "relay", "Retry-After": "1", Server: "relay" };
  return async (url, init) => {
    const action = script.shift() ?? "pass";
    if (action === "refuse") return Response.json(failure("overloaded"), { status: 429, headers });
    if (action === "deny") return Response.json(failure("unauthorized"), { status: 401, headers });
    if (action === "no-path") return Response.json(failure("not_found"), { status: 404, headers });
    if (action === "refuse-first") return Response.json({ results: [failure("overloaded")] });
    const reply = await fetch(url, init);
    if (action === "lose") {
      await afterLoss?.();
      throw new TypeError("fetch failed");
    }
    const foreign = FOREIGN[action];
    return foreign ? new Response(foreign[1], { status: foreign[0] }) : reply;
  };
}

export async function all<T>(source: AsyncIterable<T>): Promise<T[]> {
  const gathered: T[] = [];
  for await (const one of source) gathered.push(one);
  return gathered;
}
