// Finds the splits, merges and moves between two looks at the ground ranges, and the servers that came or went.

import {indexOf} from './curve.js';

const SERVERS_NAMED = 8;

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

/** One change for each state that some servers have newly taken. */
export function serverChanges(before, after) {
  const was = new Map(before.map(node => [node.name, node.state]));
  const changed = Map.groupBy(after.filter(node => was.get(node.name) !== node.state), node => node.state);
  const remaining = new Set(after.map(node => node.name)), left = before.filter(({name}) => !remaining.has(name));
  if (left.length) changed.set('gone', left);
  return [...changed].map(([state, nodes]) => ({state, text: someOf(nodes)}));
}

export function someOf(nodes) {
  const named = nodes.slice(0, SERVERS_NAMED).map(node => node.name).join(', ');
  return nodes.length > SERVERS_NAMED ? `${named} and ${nodes.length - SERVERS_NAMED} more` : named;
}

/** Range ids are long and random, so their last digits are enough to tell them apart by eye. */
export function nameOf(range) {
  return `…${String(range.id).slice(-5)}`;
}
