// Says what is wrong: the badge, the problems, and which ranges are in danger.

import {nameOf} from './changes.js';
import {$, element} from './view.js';

const RUNNING = new Set(['up', 'full', 'draining', 'drained']);
let shownProblems;

export const isRunning = node => RUNNING.has(node.state);

/** 'failing' if it does not serve, 'risk' with a replica missing, or else null. `running` names the servers that may be up. */
export function troubleOf({replicas, old_disks, failing}, running) {
  const voters = replicas.length + old_disks.length, present = replicas.filter(name => running.has(name)).length;
  return failing || 2 * present <= voters ? 'failing' : present < voters ? 'risk' : null;
}

/** `stale` greys out the figures and the map, which then show the past. `unheard` does so with the servers' states too. */
export function showBadge(text, {bad, warn = false, stale, unheard = false}) {
  if ($('health').textContent !== text) $('health').textContent = text;
  $('health').className = `badge ${bad ? 'bad' : warn ? 'warn' : ''}`;
  document.body.classList.toggle('unheard', unheard);
  document.body.classList.toggle('stale', stale);
}

/** For the warnings, which turn the badge amber, and the notices, which are oddities of the setup and do not. */
export function showLines(id, texts) {
  if (texts.join('') !== $(id).textContent) $(id).replaceChildren(...texts.map(text => element('li', '', text)));
}

/** Ranges that the texts name get the map's names, and those on the ground become buttons that call `goTo`. */
export function showProblems(texts, ranges, goTo) {
  // Rebuilding the list would drop a click or a selection.
  if (String(texts) === shownProblems) return;
  shownProblems = String(texts);
  const byId = new Map(ranges.map(range => [String(range.id), range]));
  const named = word => {
    const range = byId.get(word);
    if (!range) return word;
    if (range.kind !== 'ground') return Object.assign(element('span', '', `${nameOf(range)} (${range.kind})`), {title: word});
    return Object.assign(element('button', '', nameOf(range)), {title: word, onclick: () => goTo(range)});
  };
  $('problems').replaceChildren(...texts.map(text =>
    element('li', '', ...text.startsWith('Ranges') ? text.split(/(?<=[:,] )(\d+)/).map(named) : [text])));
}
