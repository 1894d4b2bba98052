// The live map: asks for the cluster's status every second and draws it.

import {changesBetween, nameOf, serverChanges} from './changes.js';
import {indexOf, positionOf, positionOfKey, widthOf} from './curve.js';
import {doubtItems, enableItems} from './items.js';
import {CurveLayer, seaLayer} from './layers.js';
import {enableSearch} from './search.js';
import {isRunning, showBadge, showNotices, showProblems, troubleOf} from './trouble.js';
import {$, api, colourOf, compact, element, nearestCopy, plural, serverLabel, timeOfDay, tinted} from './view.js';

const POLL_MS = 1000;
const LATE_MS = 3000, TIMEOUT_MS = 10000;
const EVENTS_SHOWN = 8;
const LAST_SEA_ZOOM = 7;
const HEAT_RAMP = [[40, 60, 130], [130, 60, 170], [230, 80, 100], [255, 160, 50], [255, 240, 140]];
const GREY = [110, 110, 110];
const TROUBLE = {
  failing: {fill: [200, 0, 20, 255], edge: [255, 120, 120, 255], stripe: [30, 0, 0, 255]},
  risk: {stripe: [255, 190, 0, 255]},
};

const map = L.map('map', {minZoom: 2, maxZoom: 20, worldCopyJump: true, fadeAnimation: false});
const ground = new CurveLayer({attribution: 'Land: Natural Earth'});
const pin = L.circleMarker([0, 0], {radius: 9, color: '#fff', fill: false, interactive: false});
// As the control range last reported them. `outage` says why there is no newer report, if there is none.
// Until its first report, they are what some server has heard, which has no figures.
let nodes = [], ranges = [], outage = null, reported = false;
// Those of the ranges that do not serve.
let failing = [];
// Where the pointer is in the map's frame, or null.
let pointer = null;

followAddress();
ground.addTo(map);
L.control.scale({imperial: false}).addTo(map);
enableSearch(map);
enableItems(map);
addSea();
poll();
addEventListener('hashchange', followAddress);
// Leaflet follows only the window's size, but in a narrow window the search card takes its room from the map.
new ResizeObserver(() => map.invalidateSize()).observe($('map'));
$('colour').addEventListener('change', paintRanges);
$('login').addEventListener('submit', event => event.preventDefault());
map.on('mousemove mouseout', ({type, containerPoint}) => {
  pointer = type === 'mousemove' ? containerPoint : null;
  describePointed();
});
map.on('moveend', () => {
  const {lat, lng} = map.getCenter();
  pin.setLatLng([pin.getLatLng().lat, nearestCopy(pin.getLatLng().lng, lng)]);
  history.replaceState(null, '', `#${lat.toFixed(5)},${lng.toFixed(5)},${map.getZoom()}`);
});

/** The address may end in #lat,lon,zoom, and then in a word with which to mark that place. */
function followAddress() {
  const parts = location.hash.slice(1).split(','), view = parts.slice(0, 3).map(Number);
  const [lat, lon, zoom] = view.length === 3 && view.every(Number.isFinite) ? view : [28, 10, 2];
  map.setView([lat, lon], zoom);
  if (parts[3]) {
    // Unlike decodeURIComponent, this leaves a lone percent sign as it is.
    const label = new URLSearchParams(`=${parts.slice(3).join().replace(/[+&]/g, encodeURIComponent)}`).get('');
    pin.setLatLng([lat, lon]).addTo(map).unbindTooltip()
      .bindTooltip(element('b', '', label), {permanent: true, direction: 'top', offset: [0, -8]});
  }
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
  const late = setTimeout(() => {
    showBadge(outage ?? 'no answer', {bad: true, stale: true});
    doubtItems(true);
  }, LATE_MS);
  try {
    if (!document.hidden) update(await api('v1/status', TIMEOUT_MS));
  } catch (error) {
    setOutage('no status');
    showProblems([error.name === 'TimeoutError' ? 'The gateway does not answer.' : error.message], [], goTo);
  }
  clearTimeout(late);
  doubtItems(outage !== null || ground.showsAny(failing));
  describePointed();
  setTimeout(poll, POLL_MS);
}

function setOutage(reason) {
  if (reason !== outage && nodes.length) logEvent('server', reason ? 'bad' : '', reason ?? 'status is back', '');
  outage = reason;
  if (reason) showBadge(reason, {bad: true, stale: true});
}

function update(status) {
  const all = status.ranges.map(range => ({...range, from: positionOfKey(range.start), to: positionOfKey(range.end)}));
  const sentences = ({what, remedy}) => `${what} ${remedy}`;
  showProblems(status.problems.map(sentences), all, goTo);
  showNotices(status.notices.map(sentences));
  setOutage(status.current ? null : 'control range down');
  if (outage) showNodes(status.nodes);
  if (outage && reported) return paintRanges();
  const before = reported && {nodes, ranges};
  reported = !outage;
  nodes = status.nodes;
  ranges = all.filter(range => range.kind === 'ground').sort((a, b) => a.from - b.from || a.to - b.to);
  showColourChoices();
  paintRanges();
  if (!reported) return;
  showBadge(`${nodes.filter(node => node.state === 'up').length} of ${plural(nodes.length, 'server')} up`,
    {bad: status.problems.length > 0, stale: false});
  showTotals(status.totals);
  showNodes(nodes);
  showBusiest();
  if (!before) return;
  changesBetween(before.ranges, ranges).slice(-EVENTS_SHOWN).forEach(announce);
  for (const {state, text} of serverChanges(before.nodes, nodes)) logEvent('server', state === 'up' ? '' : 'bad', state, text);
}

/** The buttons stay and only their contents change, so that a click or the focus outlasts an update. */
function showBusiest() {
  const busiest = ranges.filter(range => range.heat >= 0.001).sort((a, b) => b.heat - a.heat).slice(0, 3);
  const rows = $('busiest').children;
  while (rows.length > busiest.length) rows[rows.length - 1].remove();
  busiest.forEach((range, at) => {
    if (!rows[at]) $('busiest').append(element('li', '', element('button', '')));
    Object.assign(rows[at].firstChild, {title: range.id, onclick: () => goTo(range)})
      .replaceChildren(element('span', '', nameOf(range)), element('span', 'dim', loadOf(range)));
  });
}

function showTotals({splits, merges, moves}) {
  const sum = field => Math.round(ranges.reduce((total, range) => total + range[field], 0));
  const totals = {items: sum('items'), ranges: ranges.length, 'writes/s': sum('writes_per_s'), splits, merges, moves};
  $('totals').replaceChildren(...Object.entries(totals).map(
    ([name, value]) => element('div', '', element('dd', '', compact(value)), element('dt', '', name))));
}

function showNodes(nodes) {
  const fullest = Math.max(1, ...nodes.map(node => node.items));
  const byZone = (a, b) => `${a.zone} ${a.name}`.localeCompare(`${b.zone} ${b.name}`, 'en', {numeric: true});
  const troubledFirst = (a, b) => (a.state === 'up') - (b.state === 'up');
  $('nodes').replaceChildren(...nodes.toSorted(byZone).sort(troubledFirst).map(node => {
    const bar = tinted(element('span', 'bar'), node.name);
    bar.style.width = `${100 * node.items / fullest}%`;
    return element('li', '', serverLabel(node.name), element('span', 'dim', node.zone),
      node.state !== 'up' ? element('span', 'bad', node.state) : outage ? element('span', '', 'up') : bar,
      element('span', '', outage ? '' : compact(node.items)));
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
  const running = new Set(nodes.filter(isRunning).map(node => node.name));
  const mayRun = new Set(nodes.filter(node => isRunning(node) || node.state === 'unknown').map(node => node.name));
  const hottest = ranges.reduce((most, range) => Math.max(most, range.heat), 0.01);
  ground.show(ranges.map(range => {
    const {from, to, heat, leader, replicas} = range;
    const server = choice === 'leader' ? leader : replicas.find(name => inZone.has(name));
    const warmth = Math.round(Math.sqrt(heat / hottest) * (HEAT_RAMP.length - 1));
    const colour = choice === 'heat' ? HEAT_RAMP[warmth] : running.has(server) ? colourOf(server) : GREY;
    return {from, to, fill: [...colour, choice === 'heat' ? 170 + 15 * warmth : 135], edge: [...colour.map(c => c + 40), 255],
      ...TROUBLE[troubleOf(range, mayRun)]};
  }));
  const troubles = Map.groupBy(ranges, range => troubleOf(range, mayRun));
  failing = troubles.get('failing') ?? [];
  const key = (className, colour, text) => {
    const entry = element('span', `server ${className}`, text);
    entry.style.setProperty('--colour', `rgb(${colour.slice(0, 3)})`);
    return entry;
  };
  const count = kind => plural(troubles.get(kind).length, 'range');
  $('legend').replaceChildren(
    ...troubles.has('failing') ? [key('bad', TROUBLE.failing.fill, `${count('failing')} not serving`)] : [],
    ...outage ? ['Any range may have stopped serving.'] : troubles.has('risk') ? [key('', TROUBLE.risk.stripe, `${count('risk')} missing a replica`)] : [],
    ...choice === 'heat' ? [...HEAT_RAMP.map((colour, step) =>
      key('', colour, `${compact(100 * hottest * (step / (HEAT_RAMP.length - 1)) ** 2)}%`)), 'of the load that splits'] : []);
}

function announce({range, kind, text}) {
  Object.assign(logEvent('range', '', kind, text), {title: range.id, onclick: () => goTo(range)});
  const ripple = L.circleMarker([range.lat, range.lon], {radius: 16, className: 'ripple', interactive: false}).addTo(map);
  setTimeout(() => ripple.remove(), 2500);
}

/** Each topic keeps its own lines, so that the repairs after a failure do not push the failure out. */
function logEvent(topic, className, kind, text) {
  const line = element(topic === 'range' ? 'button' : 'p', className,
    element('span', 'dim', timeOfDay()), element('b', '', kind), element('span', '', text));
  $('events').prepend(element('li', `about-${topic}`, line));
  $('events').querySelectorAll(`.about-${topic}`)[EVENTS_SHOWN]?.remove();
  return line;
}

function goTo(range) {
  map.fitBounds(L.latLng(range.lat, range.lon).toBounds(4 * widthOf(range)));
}

function describePointed() {
  const range = pointer && ranges[indexOf(ranges, positionOf(map.containerPointToLatLng(pointer)))];
  const figures = () => outage ?? `${compact(range.items)} items · ${loadOf(range)}`;
  $('pointed').textContent = range ? `Range ${range.id} on ${range.replicas.join(', ')} · ${figures()}` : '';
}

function loadOf(range) {
  return `${compact(Math.round(range.writes_per_s))} writes/s, ${(range.read_micros_per_s / 1e4).toFixed(1)}% search CPU`;
}
