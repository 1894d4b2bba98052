// Lists the servers, and names the slow ones.

import {someOf} from './changes.js';
import {$, compact, element, millis, serverLabel, tinted} from './view.js';

const SLOWEST_SHOWN = 3;
const STANDS_STILL = 'Look for a lack of processor time or of memory there, or a paused machine.';
const WHY_SLOW = {
  silent: node => `has not reported for ${node.silent_s.toFixed(1)} s. It may be frozen or cut off.`,
  stalls: node => `has lately stood still ${Math.round(100 * node.stalled)}% of the time. ${STANDS_STILL}`,
  slow_calls: () => 'takes far longer over its calls than the others. Check its disk and its load.',
};

const byName = new Intl.Collator('en', {numeric: true}).compare;
const slowestFirst = (a, b) => Boolean(b.slow) - Boolean(a.slow) || b.stalled - a.stalled || b.p99_ms - a.p99_ms;

export const slowOnes = nodes => nodes.filter(node => node.slow).sort(slowestFirst);

/** One for each kind of slowness, however many servers have it. */
export function warningsOfServers(nodes) {
  return [...Map.groupBy(slowOnes(nodes), node => node.slow)].map(([kind, [worst, ...rest]]) =>
    `${worst.name} ${WHY_SLOW[kind](worst)}${rest.length > 0 ? ` Likewise ${someOf(rest)}.` : ''}`);
}

/** Without `figures`, only the states are known. */
export function showServers(nodes, figures) {
  const fullest = Math.max(1, ...nodes.map(node => node.items));
  const rank = node => node.state !== 'up' ? 0 : node.slow ? 1 : 2;
  const inOrder = nodes.toSorted((a, b) => rank(a) - rank(b) || byName(a.zone, b.zone) || byName(a.name, b.name));
  $('nodes').replaceChildren(...inOrder.map(node => {
    const bar = tinted(element('span', 'bar'), node.name);
    bar.style.width = `${100 * node.items / fullest}%`;
    const state = [element('span', 'bad', node.state), element('span', 'warn', 'slow'), figures ? bar : element('span', '', 'up')];
    return element('li', '', serverLabel(node.name), element('span', 'dim', node.zone), state[rank(node)],
      element('span', '', figures ? compact(node.items) : ''));
  }));
  const slowest = nodes.filter(node => node.slow || node.calls_per_s > 0).sort(slowestFirst).slice(0, SLOWEST_SHOWN);
  $('slowest').replaceChildren(...slowest.map(node => element('li', '', element('p', node.slow ? 'warn' : '',
    serverLabel(node.name), element('span', node.slow ? '' : 'dim', figuresOf(node))))));
}

function figuresOf(node) {
  const calls = node.calls_per_s > 0 ? [`p99 ${millis(node.p99_ms)}`, `${compact(node.calls_per_s)} calls/s`] : [];
  return [...node.slow === 'silent' || node.slow === 'stalls' ? [node.slow] : [], ...calls].join(', ');
}
