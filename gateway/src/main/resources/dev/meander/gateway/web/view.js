// Small pieces that the panels share. Text from the cluster only ever becomes text nodes, never markup.

const PALETTE = ['4cc9f0', 'f7b32b', 'f25f9c', '7ae582', 'a78bfa', 'ff7f51', '2ec4b6', 'e9ec6b', '5b8def', 'e08bd8'];
const TIMEOUT_MS = 30000, PROBE_MS = 2000;
const colours = new Map();

export const $ = id => document.getElementById(id);
export const compact = new Intl.NumberFormat('en', {notation: 'compact', maximumSignificantDigits: 3}).format;
export const plural = (count, noun) => `${count} ${noun}${count === 1 ? '' : 's'}`;
export const millis = ms => ms < 1000 ? `${Number(ms.toPrecision(2))} ms` : `${(ms / 1000).toFixed(1)} s`;
export const timeOfDay = () => new Date().toLocaleTimeString('en-GB');
export const metres = m => m < 1000 ? `${m.toFixed(m < 10 ? 1 : 0)} m` : `${(m / 1000).toFixed(m < 1e5 ? 1 : 0)} km`;

/** The longitude of the same meridian in the copy of the world that is nearest to `near`. */
export const nearestCopy = (lon, near) => lon + 360 * Math.round((near - lon) / 360);
/** Shifts of longitude, for the copies of the world that can be in view. */
export const COPIES = [-360, 0, 360];

export function element(tag, className, ...children) {
  const made = Object.assign(document.createElement(tag), {className});
  made.append(...children);
  return made;
}

/** A server's colour, as [r, g, b]. It keeps it for as long as the page is open. */
export function colourOf(name) {
  if (!colours.has(name)) {
    const shade = 1 - 0.25 * (Math.floor(colours.size / PALETTE.length) % 3);
    colours.set(name, PALETTE[colours.size % PALETTE.length].match(/../g).map(hex => parseInt(hex, 16) * shade));
  }
  return colours.get(name);
}

export function tinted(made, server) {
  made.style.setProperty('--colour', `rgb(${colourOf(server)})`);
  return made;
}

export const serverLabel = name => tinted(element('span', 'server', name), name);

/** What this entry of the tab's history has kept, so that it outlasts a reload. */
export const kept = {...history.state};

export function keep(more, address) {
  history.replaceState(Object.assign(kept, more), '', address);
}

/** The response, unless it is an error, whose message then blames the right part. With a body it is a POST. */
export async function call(path, signal = AbortSignal.timeout(TIMEOUT_MS), body) {
  const token = $('token').value;
  const headers = new Headers(token ? {Authorization: `Bearer ${token}`} : {});
  const response = await fetch(path, {headers, signal, ...body && {method: 'POST', body: JSON.stringify(body)}})
    .catch(async error => {
      throw error.name === 'TimeoutError' ? new Error(await whoIsSilent())
        : error.name === 'TypeError' ? new Error('The gateway cannot be reached.') : error;
    });
  if (path.startsWith('v1/')) $('login').hidden = response.status !== 401;
  if (response.ok) return response;
  const {status} = response, message = (await response.json().catch(() => null))?.error?.message;
  throw Object.assign(new Error(message ?? `Something in front of the gateway, such as a proxy, answers with HTTP ${status}.`), {status});
}

async function whoIsSilent() {
  const probe = await fetch('healthz', {signal: AbortSignal.timeout(PROBE_MS)}).catch(() => null);
  return probe?.ok ? 'The gateway runs, but the servers do not answer it.' : 'The gateway does not answer.';
}

export async function api(path, timeoutMs = TIMEOUT_MS) {
  return (await call(path, AbortSignal.timeout(timeoutMs))).json();
}
