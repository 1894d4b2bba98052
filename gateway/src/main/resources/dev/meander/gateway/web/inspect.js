// Shows one item whole, in a popup.

import {call, element, nearestCopy} from './view.js';

/** Of a value, which may have a million. */
const CHARACTERS_SHOWN = 2000;
/** A tooltip that is above its dot, and does not cover it. */
export const ABOVE = {direction: 'top', offset: [0, -4]};

/** The item, or else its `error`. */
export function readItem({layer, id}, preview) {
  // A browser would take the names . and .. out of a path.
  return call('v1/reads', undefined, {reads: [{op: 'get', layer, id, preview}]})
    .then(async response => JSON.parse(await response.text(), exactly).results[0]).catch(error => ({error}));
}

/** A field may hold more digits than a number of JavaScript does. */
const exactly = (key, value, context) => Number.isInteger(value) && !Number.isSafeInteger(value) && /^-?\d+$/.test(context?.source)
  ? BigInt(context.source) : value;

/** The focus goes to the popup, and comes back when Escape closes it. */
export async function inspect(map, {layer, id, lat, lon}) {
  const opener = document.activeElement;
  const card = Object.assign(element('div', 'inspected', element('b', '', `${layer}/${id}`)), {tabIndex: -1});
  const popup = L.popup({minWidth: 240, maxWidth: 240, maxHeight: 260, autoPanPaddingBottomRight: [coveredWidth(map), 5]})
    .setLatLng([lat, nearestCopy(lon, map.getCenter().lng)]).setContent(card);
  card.addEventListener('keydown', ({key}) => {
    if (key !== 'Escape') return;
    popup.close();
    opener.focus();
  });
  card.append(...describe(await readItem({layer, id}, false)));
  popup.openOn(map);
  card.focus({preventScroll: true});
}

/** How much of the map's right side the search card lies over. */
export function coveredWidth(map) {
  const card = document.getElementById('search');
  return getComputedStyle(card).position === 'absolute' ? map.getSize().x - card.offsetLeft : 0;
}

function describe({error, lat, lon, version, ttl_s, fields = {}, value = '', value_base64}) {
  if (error) return [element('p', 'bad', `not read: ${error.message}`)];
  const facts = [['position', `${lat}, ${lon}`], ['version', version], ...ttl_s === undefined ? [] : [['expires in', `${ttl_s} s`]],
    ...Object.entries(fields).map(([name, held]) => [name, typeof held === 'string' ? JSON.stringify(held) : String(held)])];
  const characters = [...value_base64 ?? value], cut = characters.length > CHARACTERS_SHOWN;
  return [element('dl', '', ...facts.flatMap(([name, text]) => [element('dt', '', name), element('dd', '', text)])),
    element('p', 'dim', value_base64 ? 'Binary, in Base64:' : ''),
    element('pre', '', characters.slice(0, CHARACTERS_SHOWN).join(''), cut ? '…' : '')];
}
