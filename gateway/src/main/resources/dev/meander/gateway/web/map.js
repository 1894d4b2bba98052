// The live map: asks for the cluster's status every second and draws it.

import {areCallsFailing, pollActivity} from './activity.js';
import {changesBetween, serverChanges} from './changes.js';
import {indexOf, positionOf, positionOfKey, widthOf} from './curve.js';
import {loadOf, showBusiest} from './hot.js';
import {doubtItems, enableItems} from './items.js';
import {CurveLayer, seaLayer} from './layers.js';
import {enableSearch} from './search.js';
import {showServers, slowOnes, warningsOfServers} from './servers.js';
import {isRunning, showBadge, showLines, showProblems, troubleOf} from './trouble.js';
import {$, api, colourOf, compact, element, keep, kept, nearestCopy, plural, timeOfDay} from './view.js';

const POLL_MS = 1000;
/** Between two requests for the ranges: 10 s for 20,000 of them. */
const MS_A_RANGE = 0.5;
const LATE_MS = 3000, TIMEOUT_MS = 10000;
const EVENTS_SHOWN = 8;
/** From this heat on, a range's point is in the midst of its load, and worth a close look however wide the range is. */
const FOCUSED_HEAT = 0.01, CROWD_ZOOM = 10;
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
// The ranges of every kind, when they were asked for, the gist of that status, and the warnings about them.
let all = [], rangesAsked = -Infinity, summary = '', hot = [];
// Those of the ranges that do not serve.
let failing = [];
// Where the pointer is in the map's frame, or null.
let pointer = null;

$('token').value = sessionStorage.getItem('token') ?? '';
$('token').addEventListener('input', () => sessionStorage.setItem('token', $('token').value));
followAddress();
ground.addTo(map);
L.control.scale({imperial: false}).addTo(map);
enableSearch(map);
enableItems(map);
addSea();
poll();
pollActivity();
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
  keep({}, `#${lat.toFixed(5)},${lng.toFixed(5)},${map.getZoom()}`);
});

/** The address may end in #lat,lon,zoom, and then in a word with which to mark that place. */
function followAddress() {
  const parts = location.hash.slice(1).split(','), view = parts.slice(0, 3).map(Number);
  const [lat, lon, zoom] = view.length === 3 && view.every(Number.isFinite) ? view : [28, 10, 2];
  map.setView([lat, lon], zoom);
  if (parts[3]) {
    // Unlike decodeURIComponent, this leaves a lone percent sign as it is.
    const label = new URLSearchParams(`=${parts.slice(3).join().replace(/[+&]/g, encodeURIComponent)}`).get('');
    keep({pin: {lat, lon, label}});
  }
  if (kept.pin) {
    pin.setLatLng([kept.pin.lat, nearestCopy(kept.pin.lon, lon)]).addTo(map).unbindTooltip()
      .bindTooltip(element('b', '', kept.pin.label), {permanent: true, direction: 'top', offset: [0, -8]});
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
    showBadge(outage ?? 'no answer', {bad: true, stale: true, unheard: true});
    doubtItems(true);
  }, LATE_MS);
  try {
    if (!document.hidden) await refresh();
  } catch (error) {
    setOutage('no status');
    showBadge(outage, {bad: true, stale: true, unheard: true});
    showProblems([error.message], [], goTo);
    showLines('warnings', []);
  }
  clearTimeout(late);
  doubtItems(outage !== null || ground.showsAny(failing));
  describePointed();
  setTimeout(poll, POLL_MS);
}

/** The ranges are nearly all of a status. So where they are many, they are asked for less often, or when the servers' states change. */
async function refresh() {
  const isDue = outage || performance.now() - rangesAsked >= all.length * MS_A_RANGE;
  let status = await api(`v1/status?ranges=${Boolean(isDue)}`, TIMEOUT_MS);
  if (!isDue) {
    if (status.current && summaryOf(status) === summary) return showHealth(status);
    status = await api('v1/status', TIMEOUT_MS);
  }
  rangesAsked = performance.now();
  summary = summaryOf(status);
  update(status);
}

function summaryOf({nodes, problems}) {
  return String([problems.length, ...nodes.map(node => node.state)]);
}

function setOutage(reason) {
  if (reason !== outage && nodes.length) logEvent('server', reason ? 'bad' : '', reason ?? 'status is back', '');
  outage = reason;
}

function update(status) {
  all = status.ranges;
  setOutage(status.current ? null : 'control range down');
  hot = outage ? [] : showBusiest(all, goTo);
  showHealth(status);
  if (outage && reported) return paintRanges();
  const before = reported && {nodes, ranges};
  reported = !outage;
  nodes = status.nodes;
  ranges = all.filter(range => range.kind === 'ground')
    .map(range => Object.assign(range, {from: positionOfKey(range.start), to: positionOfKey(range.end)}))
    .sort((a, b) => a.from - b.from || a.to - b.to);
  showColourChoices();
  paintRanges();
  if (!reported) return;
  showTotals(status.totals);
  if (!before) return;
  changesBetween(before.ranges, ranges).slice(-EVENTS_SHOWN).forEach(announce);
  for (const {state, text} of serverChanges(before.nodes, nodes)) logEvent('server', state === 'up' ? '' : 'bad', state, text);
}

/** All that needs no ranges. */
function showHealth({nodes, problems, notices}) {
  const sentences = ({what, remedy}) => `${what} ${remedy}`;
  showProblems(problems.map(sentences), all, goTo);
  showLines('notices', notices.map(sentences));
  showServers(nodes, !outage);
  const warnings = [...warningsOfServers(nodes), ...hot, ...areCallsFailing() ? ['Calls through this gateway are failing.'] : []];
  showLines('warnings', warnings);
  if (outage) return showBadge(outage, {bad: true, stale: true});
  const up = nodes.filter(node => node.state === 'up').length, slow = slowOnes(nodes);
  const text = slow.length === 0 ? `${up} of ${plural(nodes.length, 'server')} up`
    : `${up} of ${nodes.length} up, ${slow.length === 1 ? slow[0].name : slow.length} slow`;
  showBadge(text, {bad: problems.length > 0, warn: warnings.length > 0 || up < nodes.length, stale: false});
}

function showTotals({splits, merges, moves}) {
  const sum = field => Math.round(ranges.reduce((total, range) => total + range[field], 0));
  const totals = {items: sum('items'), ranges: ranges.length, 'writes/s': sum('writes_per_s'), splits, merges, moves};
  $('totals').replaceChildren(...Object.entries(totals).map(
    ([name, value]) => element('div', '', element('dd', '', compact(value)), element('dt', '', name))));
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

function goTo({id}) {
  const range = ranges.find(each => each.id === id);
  if (!range) return;
  const point = L.latLng(range.lat, range.lon), zoom = map.getBoundsZoom(point.toBounds(4 * widthOf(range)));
  map.setView(point, range.heat >= FOCUSED_HEAT ? Math.max(zoom, CROWD_ZOOM) : zoom);
}

function describePointed() {
  const range = pointer && ranges[indexOf(ranges, positionOf(map.containerPointToLatLng(pointer)))];
  const figures = () => outage ?? `${compact(range.items)} items · ${loadOf(range)}`;
  $('pointed').textContent = range ? `Range ${range.id} on ${range.replicas.join(', ')} · ${figures()}` : '';
}
