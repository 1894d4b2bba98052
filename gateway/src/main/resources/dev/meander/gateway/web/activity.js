// The last minutes of calls as small charts, and who is being refused.

import {$, api, compact, element, millis} from './view.js';

const POLL_MS = 2000;
const CHARTED_MS = 300000;
/** The top of a chart is its greatest value, or else `least`, so that a calm line lies low. */
const CHARTS = [
  {field: 'calls_per_s', name: 'calls/s', least: 1, format: compact},
  {field: 'p99_ms', name: 'p99', least: 10, format: millis},
  {field: 'failures_per_s', name: 'failed/s', least: 1, format: compact},
];
const SOURCES = {gateway: 'This gateway', servers: 'All servers'};
const ADVICE = {
  unauthorized: 'Its token is wrong, or lacks that right.',
  too_large: 'It asks for more than one call may.',
  overloaded: 'It is over its grant’s limit, or the cluster is past its capacity.',
  grant_limit: 'It is over its grant’s limit.',
  unavailable: 'Some range did not answer in time.',
  outcome_unknown: 'Some range did not answer in time.',
};
const OUTAGES = new Set(['unavailable', 'outcome_unknown']);
const FAILING_S = 10;

const steps = {gateway: [], servers: []};
let failingUntil = 0;

/** Whether calls through this gateway have just failed for want of an answer. */
export const areCallsFailing = () => performance.now() < failingUntil;

export async function pollActivity() {
  try {
    if (!document.hidden) show(await api('v1/activity'));
  } catch (error) {
    // A grant is not told. Of any other failure the badge tells.
    if (error.status === 403) $('activity').hidden = true;
    $('activity').classList.add('old');
  }
  setTimeout(pollActivity, POLL_MS);
}

function show(activity) {
  Object.assign($('activity'), {hidden: false, className: ''});
  const now = Date.parse(activity.gateway.until);
  $('charts').replaceChildren(...Object.entries(SOURCES).flatMap(([source, name]) => {
    const fresh = stepsOf(activity[source]);
    // The servers' figures begin anew with each leader of the control range, so the page keeps the earlier ones.
    const earlier = steps[source].filter(step => step.to > now - CHARTED_MS && step.to < (fresh[0]?.from ?? Infinity) + 100);
    steps[source] = [...earlier, ...fresh];
    return [element('h3', '', name), ...CHARTS.map(kind => chart(kind, steps[source], fresh.at(-1), now))];
  }));
  showRefused(activity);
  const ago = Math.min(...activity.gateway.refused.filter(({cause}) => OUTAGES.has(cause)).map(each => each.last_s_ago));
  failingUntil = performance.now() + 1000 * (FAILING_S - ago);
}

function stepsOf({steps, step_s, until} = {steps: []}) {
  const end = at => Date.parse(until) - 1000 * step_s * (steps.length - at);
  return steps.map((step, at) => ({...step, from: end(at), to: end(at + 1)}));
}

function chart({field, name, least, format}, steps, last, now) {
  const most = Math.max(0, ...steps.map(step => step[field])), top = Math.max(least, most);
  const x = time => Math.max(0, 100 + 100 * (time - now) / CHARTED_MS).toFixed(2);
  const bars = steps.map(step => `M${x(step.from)} 30v${(-30 * step[field] / top).toFixed(2)}H${x(step.to)}V30`);
  const picture = svg('svg', {viewBox: '0 0 100 30', preserveAspectRatio: 'none', 'aria-hidden': true});
  picture.append(svg('path', {d: bars.join('')}));
  const isKnown = last && (field !== 'p99_ms' || last.calls_per_s > 0);
  return element('figure', field, element('figcaption', '', element('b', '', isKnown ? format(last[field]) : '–'), ` ${name}`),
    picture, element('small', 'dim', `peak ${format(most)}`));
}

function svg(tag, attributes) {
  const made = document.createElementNS('http://www.w3.org/2000/svg', tag);
  Object.entries(attributes).forEach(([name, value]) => made.setAttribute(name, value));
  return made;
}

function showRefused({gateway, servers}) {
  const line = where => ({caller, host, cause, count}) => {
    // Without credentials every caller is a node.
    const who = !host ? 'Other callers' : caller === 'node' ? host : `${caller || 'No valid token'} at ${host}`;
    return element('li', '', element('b', '', who), ` ${compact(count)} × ${cause} ${where} `, element('span', 'dim', ADVICE[cause] ?? ''));
  };
  $('refused').replaceChildren(...gateway.refused.map(line('at this gateway.')), ...servers?.refused.map(line('at servers.')) ?? []);
}
