// A click runs a search and shows its circle, its covering, its items and the servers asked.

import {positionOfKey} from './curve.js';
import {CurveLayer} from './layers.js';
import {$, api, element, metres, plural, serverLabel} from './view.js';

const AUTO_RADIUS_PIXELS = 80;

export function enableSearch(map) {
  const covering = new CurveLayer({pane: 'overlayPane', zIndex: 0});
  const marks = L.layerGroup().addTo(map);
  let centre, newest = 0;

  async function search() {
    if (!centre || !$('search').reportValidity()) return;
    const mine = ++newest;
    const radius = $('radius').value === '' ? autoRadius(map, centre) : $('radius').value * 1000;
    const query = new URLSearchParams(
      {lat: centre.lat, lon: centre.wrap().lng, radius_m: radius, limit: $('limit').value, explain: true});
    if ($('layer').value) query.set('layer', $('layer').value);
    const began = performance.now();
    const answer = await api(`v1/near?${query}`).catch(error => ({error}));
    if (mine !== newest) return;
    marks.clearLayers().addLayer(L.circle(centre, {radius, color: '#fff', weight: 2, fill: false}));
    $('summary').className = answer.error ? 'bad' : '';
    if (answer.error) {
      covering.show([]);
      $('summary').textContent = answer.error.message;
      $('asked').replaceChildren();
      $('results').replaceChildren();
    } else {
      show(answer, radius, performance.now() - began);
    }
  }

  function show({items, count, explain}, radius, millis) {
    covering.addTo(map).show(explain.covering.map(({start, end}) => (
      {from: positionOfKey(start), to: positionOfKey(end), fill: [255, 255, 255, 36], edge: [255, 255, 255, 130]})));
    for (const item of items) {
      const lon = item.lon + 360 * Math.round((centre.lng - item.lon) / 360);
      L.circleMarker([item.lat, lon], {radius: 2, weight: 0.5, color: '#0b1220', fillColor: '#fff', fillOpacity: 1})
        .bindTooltip(element('span', '', `${item.layer}/${item.id} ${valueOf(item)}`))
        .addTo(marks);
    }
    const found = count === Number($('limit').value) ? `Nearest ${count}` : plural(count, 'item');
    $('summary').textContent = `${found} within ${metres(radius)}, in ${millis.toFixed(0)} ms`;
    $('asked').replaceChildren(`${plural(explain.ranges.length, 'range')}, ${plural(explain.servers.length, 'server')} asked`,
      ...explain.servers.map(serverLabel));
    $('results').replaceChildren(...items.map(item => element('li', '',
      element('span', 'dim', metres(item.distance_m)),
      element('span', 'name', `${item.layer}/${item.id}`),
      element('span', 'value dim', valueOf(item)))));
  }

  map.on('click', ({latlng}) => {
    centre = latlng;
    search();
  });
  $('search').addEventListener('change', search);
}

function autoRadius(map, centre) {
  const rim = map.containerPointToLatLng(map.latLngToContainerPoint(centre).add([AUTO_RADIUS_PIXELS, 0]));
  return Number(centre.distanceTo(rim).toPrecision(2));
}

function valueOf(item) {
  return item.value_base64 ? '(binary)' : (item.value ?? '').slice(0, 60);
}
