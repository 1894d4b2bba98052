// Shows the items of the chosen layer: from tiles while the view has many, and else from a watch, as they move.

import {ABOVE, inspect} from './inspect.js';
import {Outlines} from './shapes.js';
import {DOT, TileLayer} from './tiles.js';
import {$, api, call, compact, element, keep, kept, nearestCopy, plural} from './view.js';

const MAX_WATCHED = 2000;
const MAX_SUGGESTED = 1000;
const REFRESH_MS = 3000;
/** A quiet watch sends its cursor every 6 s, and a call has 10 s to fail. */
const SILENCE_MS = 13000;

// What was last learned of the items, and whether the cluster's status casts doubt on it.
let news = {text: ''}, doubted = false;

/** A watch takes 10 s to fail, so the status is the first to show that its items may have changed unseen. */
export function doubtItems(doubt) {
  doubted = doubt;
  say(news);
}

export function enableItems(map) {
  const dots = L.layerGroup().addTo(map);
  let tiles = null, outlines = null, following = new AbortController();

  function choose() {
    keep({layer: $('shown').value});
    tiles?.remove();
    tiles = $('shown').value ? new TileLayer($('shown').value, fail) : null;
    outlines?.remove();
    outlines = tiles && new Outlines(map, tiles.layer);
    say({text: ''});
    follow();
  }

  /** Goes on until the view or the layer changes. */
  async function follow() {
    following.abort();
    const {signal} = following = new AbortController();
    if (!news.failed) say({text: ''});
    showTiles();
    while (tiles && !document.hidden && !signal.aborted) {
      const silence = watchdog();
      await update(AbortSignal.any([signal, silence.signal]), silence.reset).catch(error => signal.aborted || fail(error));
      await new Promise(resolve => setTimeout(resolve, REFRESH_MS));
    }
  }

  async function update(signal, onEvent) {
    const view = map.getBounds();
    const query = new URLSearchParams(
      {layer: tiles.layer, south: view.getSouth(), west: view.getWest(), north: view.getNorth(), east: view.getEast()});
    const {cells} = await (await call(`v1/grid?${query}&zoom=0`, signal)).json();
    const count = cells[0]?.count ?? 0;
    if (count <= MAX_WATCHED) return watch(await call(`v1/watch?${query}&values=false`, signal), signal, onEvent);
    showTiles();
    await tiles.refresh();
    await outlines.refresh(signal);
    signal.throwIfAborted();
    say({text: `${compact(count)} items in view`, ifCurrent: '. Zoom in to see them move.'});
  }

  /** Returns once far too many have entered, and fails with the stream. */
  async function watch(response, signal, onEvent) {
    const byId = new Map();
    let ready = false, due = null;
    // Outlines are read for many events at once. The dots do not depend on them.
    const drawOutlines = delay => due ??= setTimeout(() => outlines?.refresh(signal).catch(() => {}).finally(() => due = null), delay);
    for await (const {event, item} of eventsOf(response)) {
      signal.throwIfAborted();
      onEvent();
      if (byId.size > 2 * MAX_WATCHED) return showTiles();
      const place = () => [item.lat, nearestCopy(item.lon, map.getCenter().lng)];
      if (event === 'enter') {
        const dot = L.circleMarker(place(), {...DOT, className: 'item', bubblingMouseEvents: false});
        dot.on('click', () => inspect(map, {...item, lat: dot.getLatLng().lat, lon: dot.getLatLng().lng}));
        byId.set(item.id, dot.bindTooltip(element('span', '', item.id), ABOVE));
        if (ready) dots.addLayer(byId.get(item.id));
      } else if (event === 'update') {
        byId.get(item.id).setLatLng(place());
      } else if (event === 'leave') {
        dots.removeLayer(byId.get(item.id));
        byId.delete(item.id);
      } else if (event === 'ready') {
        ready = true;
        tiles.remove();
        dots.clearLayers();
        byId.forEach(dot => dots.addLayer(dot));
      } else if (item.error) {
        throw new Error(item.error.message);
      }
      if (event === 'leave') outlines.forget(item);
      else if (item.id !== undefined) outlines.see(item);
      if (ready) drawOutlines(event === 'ready' ? 0 : REFRESH_MS);
      if (ready && event !== 'update') say({text: `${plural(byId.size, 'item')} in view`, ifCurrent: ', live'});
    }
    throw new Error('The gateway has ended the watch.');
  }

  /** Tiles keep no picture while they are off the map, so none outlasts a watch. */
  function showTiles() {
    outlines?.clear();
    dots.clearLayers();
    if (!tiles || map.hasLayer(tiles)) return;
    say({text: ''});
    tiles.addTo(map);
  }

  map.on('moveend', follow);
  document.addEventListener('visibilitychange', follow);
  $('shown').addEventListener('change', choose);
  // The list needs all ground, so its failure says nothing of the items in view.
  $('shown').addEventListener('focus', () => suggestLayers().catch(() => $('layers').replaceChildren()));
  if (kept.layer) {
    $('shown').value = kept.layer;
    choose();
  }
}

async function suggestLayers() {
  const largest = (await api('v1/layers')).layers.sort((a, b) => b.count - a.count).slice(0, MAX_SUGGESTED);
  $('layers').replaceChildren(...largest.map(({layer, count}) => new Option(`${layer}: ${compact(count)}`, layer)));
}

/** The words and the colour change together: whatever is drawn is grey, and not called live, until there is better news. */
function say(latest) {
  const {text, ifCurrent = '', failed = false} = news = latest;
  $('in-view').textContent = text + (ifCurrent && doubted ? ', perhaps out of date' : ifCurrent);
  $('in-view').className = failed || doubted ? 'bad' : 'dim';
  document.body.classList.toggle('stale-items', failed || doubted);
}

const fail = error => say({text: error.message, failed: true});

/** Its signal is aborted unless it is reset in time. */
function watchdog() {
  const controller = new AbortController();
  let timer;
  const reset = () => {
    clearTimeout(timer);
    timer = setTimeout(() => controller.abort(new Error('The gateway does not answer.')), SILENCE_MS);
  };
  reset();
  return {signal: controller.signal, reset};
}

/** In place of an EventSource, which cannot send a token. */
async function* eventsOf(response) {
  const reader = response.body.pipeThrough(new TextDecoderStream()).getReader();
  try {
    for (let rest = '', part; !(part = await reader.read()).done;) {
      const blocks = (rest + part.value).split('\n\n');
      rest = blocks.pop();
      for (const block of blocks) {
        const [, event, data] = /(?:^|\n)event: (\w+)\ndata: ([^\n]*)/.exec(block) ?? [];
        yield {event, item: JSON.parse(data ?? '{}')};
      }
    }
  } finally {
    reader.cancel().catch(() => {});
  }
}
