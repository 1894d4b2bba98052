// Finds the splits, merges and moves between two looks at the ground ranges.

import {indexOf} from './curve.js';

export function changesBetween(before, after) {
  const old = new Map(before.map(range => [range.id, range]));
  const changes = [];
  for (const range of after) {
    const was = old.get(range.id);
    if (!was) {
      const parent = before[indexOf(before, range.from)];
      changes.push({range, kind: 'split', text: `${nameOf(range)}${parent ? ` from ${nameOf(parent)}` : ''}`});
      continue;
    }
    if (range.to > was.to) changes.push({range, kind: 'merge', text: `${nameOf(range)} took in its neighbour`});
    const left = was.replicas.filter(name => !range.replicas.includes(name));
    if (left.length) changes.push({range, kind: 'move', text: `${nameOf(range)} off ${left.join(', ')}`});
  }
  return changes;
}

/** Range ids are long and random, so their last digits are enough to tell them apart by eye. */
export function nameOf(range) {
  return `#${String(range.id).slice(-5)}`;
}
