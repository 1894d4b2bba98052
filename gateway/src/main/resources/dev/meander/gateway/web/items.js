// Shows the items of the chosen layer: from tiles while the view has many, and else from a watch, as they move.

import {DOT, TileLayer} from './tiles.js';
import {$, api, call, compact, element, nearestCopy, plural} from './view.js';

const MAX_WATCHED = 2000;
const MAX_SUGGESTED = 1000;
const REFRESH_MS = 3000;

export function enableItems(map) {
  const dots = L.layerGroup().addTo(map);
  let tiles = null, following = new AbortController();

  function choose() {
    tiles?.remove();
    tiles = $('shown').value ? new TileLayer($('shown').value, error => say(error.message, 'bad')).addTo(map) : null;
    say('');
    follow();
  }

  /** Goes on until the view or the layer changes. */
  async function follow() {
    following.abort();
    const {signal} = following = new AbortController();
    showTiles();
    while (tiles && !document.hidden && !signal.aborted) {
      await update(signal).catch(error => signal.aborted || say(error.message, 'bad'));
      await new Promise(resolve => setTimeout(resolve, REFRESH_MS));
    }
  }

  async function update(signal) {
    const view = map.getBounds();
    const query = new URLSearchParams(
      {layer: tiles.layer, south: view.getSouth(), west: view.getWest(), north: view.getNorth(), east: view.getEast()});
    const {cells} = await (await call(`v1/grid?${query}&zoom=0`, signal)).json();
    const count = cells[0]?.count ?? 0;
    if (count <= MAX_WATCHED) return watch(await call(`v1/watch?${query}&values=false`, signal), signal);
    showTiles();
    say(`${compact(count)} items in view. Zoom in to see them move.`);
    await tiles.refresh();
  }

  /** Ends with the stream, or once far too many have entered. */
  async function watch(response, signal) {
    const byId = new Map();
    let ready = false;
    for await (const {event, item} of eventsOf(response)) {
      if (signal.aborted || byId.size > 2 * MAX_WATCHED) return;
      const place = () => [item.lat, nearestCopy(item.lon, map.getCenter().lng)];
      if (event === 'enter') {
        byId.set(item.id, L.circleMarker(place(), {...DOT, className: 'item'}).bindTooltip(element('span', '', item.id)));
        if (ready) dots.addLayer(byId.get(item.id));
      } else if (event === 'update') {
        byId.get(item.id).setLatLng(place());
      } else if (event === 'leave') {
        dots.removeLayer(byId.get(item.id));
        byId.delete(item.id);
      } else if (event === 'ready') {
        ready = true;
        tiles.setOpacity(0);
        dots.clearLayers();
        byId.forEach(dot => dots.addLayer(dot));
      } else if (item.error) {
        throw new Error(item.error.message);
      }
      if (ready && event !== 'update') say(`${plural(byId.size, 'item')} in view, live`);
    }
  }

  function showTiles() {
    dots.clearLayers();
    tiles?.setOpacity(1);
  }

  map.on('moveend', follow);
  document.addEventListener('visibilitychange', follow);
  $('shown').addEventListener('change', choose);
  $('shown').addEventListener('focus', () => suggestLayers().catch(error => say(error.message, 'bad')));
}

async function suggestLayers() {
  const largest = (await api('v1/layers')).layers.sort((a, b) => b.count - a.count).slice(0, MAX_SUGGESTED);
  $('layers').replaceChildren(...largest.map(({layer, count}) => new Option(`${layer}: ${compact(count)}`, layer)));
}

function say(textContent, className = 'dim') {
  Object.assign($('in-view'), {textContent, className});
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
        if (event) yield {event, item: JSON.parse(data)};
      }
    }
  } finally {
    reader.cancel().catch(() => {});
  }
}
