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

/** Does to each request what the next word of the script says, and then passes all on. */
export function relay(script: string[]): typeof fetch {
  const failure = (code: string): object => ({ error: { code, message: `${code} by the relay` } });
  return async (url, init) => {
    const action = script.shift();
    if (action === "refuse")
      return Response.json(failure("overloaded"), { status: 429, headers: { "Retry-After": "1" } });
    if (action === "deny") return Response.json(failure("unauthorized"), { status: 401 });
    if (action === "refuse-first") return Response.json({ results: [failure("overloaded")] });
    const reply = await fetch(url, init);
    if (action === "lose") throw new TypeError("fetch failed");
    return action === "bad-gateway" ? new Response("<html>Bad Gateway</html>", { status: 502 }) : reply;
  };
}

export async function all<T>(source: AsyncIterable<T>): Promise<T[]> {
  const gathered: T[] = [];
  for await (const one of source) gathered.push(one);
  return gathered;
}
