// A click or a typed place runs a search, and shows its circle, its covering, its items and the servers asked.

import {positionOfKey} from './curve.js';
import {ABOVE, coveredWidth, inspect, readItem} from './inspect.js';
import {CurveLayer, circleLayer} from './layers.js';
import {$, api, element, metres, nearestCopy, plural, serverLabel, timeOfDay} from './view.js';

const AUTO_RADIUS_PIXELS = 80;
/** Each value takes a request, so only these few are fetched unasked. */
const VALUES_SHOWN = 7;
const FOUND = {radius: 2, weight: 0.5, color: '#0b1220', fillColor: '#fff', fillOpacity: 1, bubblingMouseEvents: false};
/** Latitude and longitude in decimal degrees, each with a sign or the letter of its side, as in 33.87° S, 151.21° E. */
const PLACE = /^([-+]?[\d.]+)\s*°?\s*([NS])?[\s,]+([-+]?[\d.]+)\s*°?\s*([EW])?$/;

export function enableSearch(map) {
  const covering = new CurveLayer({pane: 'overlayPane', zIndex: 0});
  const marks = L.layerGroup().addTo(map);
  let dots = [], newest = 0;

  async function search(typed) {
    const centre = typedPlace();
    $('place').setCustomValidity(centre ? '' : 'Give a latitude and a longitude, such as 52.52, 13.4');
    if (!$('search').reportValidity()) return;
    const inView = L.latLng(centre.lat, nearestCopy(centre.lng, map.getCenter().lng));
    const isCovered = map.latLngToContainerPoint(inView).x > map.getSize().x - coveredWidth(map);
    if (!map.getBounds().contains(inView) || (typed && isCovered)) map.panTo(inView, {animate: false});
    clear();
    const mine = newest;
    const radius = $('radius').value === '' ? autoRadius(map, centre) : $('radius').value * 1000;
    const query = new URLSearchParams(
      {lat: centre.lat, lon: centre.lng, radius_m: radius, limit: $('limit').value, values: false, explain: true});
    if ($('layer').value) query.set('layer', $('layer').value);
    marks.addLayer(circleLayer(centre, radius, {color: '#fff', weight: 2, interactive: false}));
    $('clear').hidden = false;
    Object.assign($('summary'), {textContent: 'Searching…', className: 'dim'});
    const began = performance.now();
    const answer = await api(`v1/near?${query}`).catch(error => ({error}));
    if (mine !== newest) return;
    $('summary').className = answer.error ? 'bad' : '';
    if (answer.error) {
      $('summary').textContent = `At ${timeOfDay()}: ${answer.error.message}`;
    } else {
      show(answer, radius, performance.now() - began);
    }
  }

  function show({items, count, explain}, radius, millis) {
    covering.addTo(map).show((explain?.covering ?? []).map(({start, end}) => (
      {from: positionOfKey(start), to: positionOfKey(end), fill: [255, 255, 255, 36], edge: [255, 255, 255, 130]})));
    dots = items.map(item => {
      const tip = element('span', '', `${item.layer}/${item.id} `);
      return L.circleMarker([item.lat, item.lon], FOUND).on('click', () => inspect(map, item))
        .bindTooltip(tip, ABOVE).once('tooltipopen', async ({tooltip}) => {
          tip.append(await valueOf(item));
          tooltip.update();
        }).addTo(marks);
    });
    followView();
    const found = count === Number($('limit').value) ? `Nearest ${count}` : plural(count, 'item');
    $('summary').textContent = `${found} within ${metres(radius)} at ${timeOfDay()}, in ${millis.toFixed(0)} ms`;
    // A grant is not told.
    if (explain) $('asked').replaceChildren(`${plural(explain.ranges.length, 'range')}, ${plural(explain.servers.length, 'server')} asked`,
      ...explain.servers.map(serverLabel));
    $('asked').title = Object.entries(explain?.stages_ms ?? {}).map(([stage, ms]) => `${stage}: ${ms} ms`).join('\n');
    $('results').replaceChildren(...items.map((item, at) => {
      const value = element('span', 'value dim');
      const name = Object.assign(element('button', 'name', `${item.layer}/${item.id}`), {type: 'button', onclick: () => inspect(map, item)});
      const row = element('li', '', element('span', 'dim', metres(item.distance_m)), name, value);
      const fill = async () => value.replaceChildren(await valueOf(item));
      if (at < VALUES_SHOWN) fill();
      else row.addEventListener('pointerenter', fill, {once: true});
      return row;
    }));
  }

  /** The view jumps by a whole turn at the date line, and the dots go with it. */
  function followView() {
    for (const dot of dots) {
      const {lat, lng} = dot.getLatLng(), near = nearestCopy(lng, map.getCenter().lng);
      if (near !== lng) dot.setLatLng([lat, near]);
    }
  }

  function clear() {
    newest++;
    dots = [];
    marks.clearLayers();
    covering.show([]);
    ['summary', 'asked', 'results'].forEach(id => $(id).replaceChildren());
    $('clear').hidden = true;
  }

  map.on('moveend', followView);
  map.on('click', ({latlng}) => {
    $('place').value = `${latlng.lat.toFixed(6)}, ${latlng.wrap().lng.toFixed(6)}`;
    search(false);
  });
  $('clear').addEventListener('click', clear);
  $('search').addEventListener('submit', event => {
    event.preventDefault();
    search(true);
  });
}

/** Null unless all of the text is understood. */
function typedPlace() {
  const [, latitude, northSouth, longitude, eastWest] = PLACE.exec($('place').value.trim().toUpperCase()) ?? [];
  const degrees = (text, side) => !side ? Number(text) : /^[-+]/.test(text) ? NaN : 'SW'.includes(side) ? -text : +text;
  const lat = degrees(latitude, northSouth), lon = degrees(longitude, eastWest);
  return Math.abs(lat) <= 90 && Math.abs(lon) <= 180 ? L.latLng(lat, lon) : null;
}

function autoRadius(map, centre) {
  const rim = map.containerPointToLatLng(map.latLngToContainerPoint(centre).add([AUTO_RADIUS_PIXELS, 0]));
  return Number(centre.distanceTo(rim).toPrecision(2));
}

/** The start of its value as a text, or an element that says why there is none. */
async function valueOf(found) {
  const item = await readItem(found, true);
  if (item.error) return element('span', 'bad', `not read: ${item.error.message}`);
  return item.value_base64 ? '(binary)' : [...item.value ?? ''].slice(0, 60).join('');
}
