// The live map: asks for the cluster's status every second and draws it.

import {changesBetween, nameOf} from './changes.js';
import {indexOf, positionOf, positionOfKey, widthOf} from './curve.js';
import {CurveLayer, seaLayer} from './layers.js';
import {enableSearch} from './search.js';
import {$, api, colourOf, compact, element, plural, serverLabel, tinted} from './view.js';

const POLL_MS = 1000;
const EVENTS_SHOWN = 8;
const LAST_SEA_ZOOM = 7;
const HEAT_RAMP = [[40, 60, 130], [130, 60, 170], [230, 80, 100], [255, 160, 50], [255, 240, 140]];

const map = L.map('map', {minZoom: 2, maxZoom: 20, worldCopyJump: true, fadeAnimation: false});
const ground = new CurveLayer({attribution: 'Land: Natural Earth'});
let nodes = [], ranges = [];

followAddress();
ground.addTo(map);
L.control.scale({imperial: false}).addTo(map);
enableSearch(map);
addSea();
poll();
addEventListener('hashchange', followAddress);
$('colour').addEventListener('change', paintRanges);
$('login').addEventListener('submit', event => event.preventDefault());
map.on('mousemove', ({latlng}) => describe(ranges[indexOf(ranges, positionOf(latlng))]));
map.on('moveend', () => {
  const {lat, lng} = map.getCenter();
  history.replaceState(null, '', `#${lat.toFixed(5)},${lng.toFixed(5)},${map.getZoom()}`);
});

/** The address may end in #lat,lon,zoom. */
function followAddress() {
  const view = location.hash.slice(1).split(',').map(Number);
  const [lat, lon, zoom] = view.length === 3 && view.every(Number.isFinite) ? view : [28, 10, 2];
  map.setView([lat, lon], zoom);
}

/** The sea dims the ranges, so that land stands out. Closer in, where its coast is too rough, all is half dimmed. */
async function addSea() {
  map.createPane('sea').style.zIndex = 250;
  const sea = seaLayer(await api('map/countries-110m.json'), {pane: 'sea', interactive: false,
    color: '#0b1220', opacity: 0.45, weight: 0.7, fillColor: '#0b1220', fillOpacity: 0.78});
  const suitZoom = () => {
    const far = map.getZoom() <= LAST_SEA_ZOOM;
    map[far ? 'addLayer' : 'removeLayer'](sea);
    ground.setOpacity(far ? 1 : 0.6);
  };
  map.on('zoomend', suitZoom);
  suitZoom();
}

async function poll() {
  try {
    if (!document.hidden) update(await api('v1/status'));
  } catch (error) {
    showHealth('no status', [error.message]);
  }
  setTimeout(poll, POLL_MS);
}

function update(status) {
  const before = ranges;
  nodes = status.nodes;
  ranges = status.ranges.filter(range => range.kind === 'ground')
    .map(range => ({...range, from: positionOfKey(range.start), to: positionOfKey(range.end)}))
    .sort((a, b) => a.from - b.from || a.to - b.to);
  showHealth(`${nodes.filter(node => node.state === 'up').length} of ${plural(nodes.length, 'server')} up`,
    status.problems.map(({what, remedy}) => `${what} ${remedy}`));
  showTotals(status.totals);
  showNodes();
  showColourChoices();
  paintRanges();
  $('busiest').replaceChildren(...ranges.filter(range => range.heat >= 0.001).sort((a, b) => b.heat - a.heat).slice(0, 3)
    .map(range => link(range, nameOf(range), element('span', 'dim', loadOf(range)))));
  if (before.length) changesBetween(before, ranges).slice(-EVENTS_SHOWN).forEach(announce);
}

function showHealth(text, problems) {
  $('health').textContent = text;
  $('health').classList.toggle('bad', problems.length > 0);
  $('problems').replaceChildren(...problems.slice(0, 3).map(problem => element('li', '', problem)));
}

function showTotals({splits, merges, moves}) {
  const sum = field => Math.round(ranges.reduce((total, range) => total + range[field], 0));
  const totals = {items: sum('items'), ranges: ranges.length, 'writes/s': sum('writes_per_s'), splits, merges, moves};
  $('totals').replaceChildren(...Object.entries(totals).map(
    ([name, value]) => element('div', '', element('dd', '', compact(value)), element('dt', '', name))));
}

function showNodes() {
  const fullest = Math.max(1, ...nodes.map(node => node.items));
  const byZone = (a, b) => `${a.zone} ${a.name}`.localeCompare(`${b.zone} ${b.name}`, 'en', {numeric: true});
  $('nodes').replaceChildren(...nodes.toSorted(byZone).map(node => {
    const bar = tinted(element('span', 'bar'), node.name);
    bar.style.width = `${100 * node.items / fullest}%`;
    return element('li', '', serverLabel(node.name), element('span', 'dim', node.zone),
      node.state === 'up' ? bar : element('span', 'bad', node.state), element('span', '', compact(node.items)));
  }));
}

function showColourChoices() {
  const select = $('colour'), chosen = select.value;
  const zones = [...new Set(nodes.map(node => node.zone))].filter(Boolean).sort();
  const choices = [...zones.map(zone => new Option(`server in ${zone}`, `zone:${zone}`)),
    new Option('leader', 'leader'), new Option('heat', 'heat')];
  if (String(choices.map(choice => choice.value)) === String([...select.options].map(option => option.value))) return;
  select.replaceChildren(...choices);
  if (choices.some(choice => choice.value === chosen)) select.value = chosen;
}

function paintRanges() {
  const choice = $('colour').value;
  const inZone = new Set(nodes.filter(node => `zone:${node.zone}` === choice).map(node => node.name));
  const up = new Set(nodes.filter(node => node.state === 'up').map(node => node.name));
  const hottest = ranges.reduce((most, range) => Math.max(most, range.heat), 0.01);
  ground.show(ranges.map(({from, to, heat, leader, replicas}) => {
    const server = choice === 'leader' ? leader : replicas.find(name => inZone.has(name));
    const warmth = Math.round(Math.sqrt(heat / hottest) * (HEAT_RAMP.length - 1));
    const colour = choice === 'heat' ? HEAT_RAMP[warmth] : up.has(server) ? colourOf(server) : [110, 110, 110];
    return {from, to, fill: [...colour, choice === 'heat' ? 170 + 15 * warmth : 135], edge: [...colour.map(c => c + 40), 255]};
  }));
}

function announce({range, kind, text}) {
  const time = element('span', 'dim', new Date().toLocaleTimeString('en-GB'));
  $('events').prepend(link(range, time, element('b', '', kind), text));
  $('events').children[EVENTS_SHOWN]?.remove();
  const ripple = L.circleMarker([range.lat, range.lon], {radius: 16, className: 'ripple', interactive: false}).addTo(map);
  setTimeout(() => ripple.remove(), 2500);
}

function link(range, ...content) {
  const button = element('button', '', ...content);
  button.addEventListener('click', () => map.fitBounds(L.latLng(range.lat, range.lon).toBounds(4 * widthOf(range))));
  return element('li', '', button);
}

function describe(range) {
  $('pointed').textContent = range
    ? `Range ${nameOf(range)} on ${range.replicas.join(', ')} · ${compact(range.items)} items · ${loadOf(range)}` : '';
}

function loadOf(range) {
  return `${compact(Math.round(range.writes_per_s))} writes/s, ${(range.read_micros_per_s / 1e4).toFixed(1)}% search CPU`;
}
