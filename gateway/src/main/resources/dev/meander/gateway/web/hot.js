// Lists the busiest ranges, of the ground and of the homes, and says what to do about those that stay hot.

import {nameOf} from './changes.js';
import {$, compact, element} from './view.js';

const SHOWN = 3;
/** Hot ground has usually split by then. */
const LASTING_MS = 5000;
/** The servers split no range with fewer items. */
const LEAST_TO_SPLIT = 128;
/** Times the usual home's heat. Items are spread over homes by a hash, so only a few busy items make one differ so. */
const UNEVEN = 3;
/** Microseconds of search that are taken to weigh as much as a write, as by the default settings. */
const MICROS_A_WRITE = 25;

/** By range id: since when it has been hot. */
let hotSince = new Map();

export const loadOf = range => `${compact(Math.round(range.writes_per_s))} writes/s`
  + (range.kind === 'ground' ? `, ${(range.read_micros_per_s / 1e4).toFixed(1)}% search CPU` : '');

/** Takes the ranges of all kinds, and returns a warning for the hottest of each kind, if it has stayed hot. */
export function showBusiest(all, goTo) {
  const now = performance.now();
  hotSince = new Map(all.filter(range => range.heat >= 1).map(({id}) => [id, hotSince.get(id) ?? now]));
  const [ground, homes] = ['ground', 'home'].map(kind => all.filter(range => range.kind === kind).sort((a, b) => b.heat - a.heat));
  list([ground, homes].flatMap(ranges => ranges.slice(0, SHOWN).filter(range => range.heat >= 0.001)), goTo);
  return [[ground, adviceOnGround], [homes, adviceOnHome]].flatMap(([ranges, advice]) => {
    const lasting = ranges.filter(({id}) => now - hotSince.get(id) >= LASTING_MS), [range] = lasting;
    const others = lasting.length > 1 ? `, as do ${lasting.length - 1} more` : '';
    return range ? [`The ${range.kind} range ${nameOf(range)} stays hot${others}. ${advice(range, ranges)}`] : [];
  });
}

function adviceOnGround({items, writes_per_s, read_micros_per_s}) {
  const why = items < LEAST_TO_SPLIT ? 'It has too few items to split.' : 'Splitting has not spread its load.';
  return `${why} ${writes_per_s * MICROS_A_WRITE > read_micros_per_s
    ? 'Write its busiest items less often.' : 'Search it with a smaller radius or limit, or keep the answers for a moment.'}`;
}

function adviceOnHome(home, homes) {
  const usual = homes[Math.floor(homes.length / 2)];
  const spread = 'Write those less often, or spread a counter over several items.';
  return home.heat > UNEVEN * usual.heat ? `A few items take most of its writes. ${spread}`
    : `Homes do not split for load. It may be a few busy items: ${spread.toLowerCase()}`;
}

/** The buttons stay and only their contents change, so that a click or the focus outlasts an update. */
function list(busiest, goTo) {
  const rows = $('busiest').children;
  while (rows.length > busiest.length) rows[rows.length - 1].remove();
  busiest.forEach((range, at) => {
    if (!rows[at]) $('busiest').append(element('li', '', element('button', '')));
    const isGround = range.kind === 'ground';
    Object.assign(rows[at].firstChild, {title: `${range.id}, led by ${range.leader}`, className: range.heat >= 1 ? 'warn' : '',
      disabled: !isGround, onclick: () => goTo(range)})
      .replaceChildren(element('span', '', isGround ? nameOf(range) : `home ${nameOf(range)}`), element('span', 'dim', loadOf(range)));
  });
}
