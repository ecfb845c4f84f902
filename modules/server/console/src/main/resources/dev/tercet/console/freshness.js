// How far to trust that the screen is current, said in the header, a banner and the tab's title.

import {isLocal} from './api.js';
import {byId} from './dom.js';
import {currentView} from './view.js';
import {age, clock, dateTime, explain} from './words.js';

/** The promise is that T is within this of now. Older figures get a warning, even if the node reports that it is fresh. */
const FRESH_MS = 15_000;

/** The search for rings always trails T a little, and a node learns its progress only now and then. */
const SEARCH_LATE_MS = 60_000;

let count = null;
let status = null;
let statusProblem = null;
let newAlerts = 0;
let clockOffsetMs = 0;

/** The cluster's time, since the browser's may be wrong. */
export const now = () => Date.now() + clockOffsetMs;

export function noteCount(answer) {
  count = answer;
  show();
}

export function noteStatus(answer) {
  status = answer;
  statusProblem = null;
  clockOffsetMs = status.now - Date.now();
  show();
}

export function noteStatusProblem(problem) {
  statusProblem = problem;
  show();
}

export function noteNewAlerts(number) {
  newAlerts = number;
  show();
}

/** A {headline, detail} if the inbox lacks the alerts of recent calls. */
export const lateSearch = ({now: at, watermark, scanned_through: scanned}) => (scanned && watermark - scanned > SEARCH_LATE_MS ? {
  headline: `The search for rings is ${age(at - scanned)} behind`,
  detail: `Counts are current, but calls after ${dateTime(scanned)} have raised no alerts yet.`,
} : null);

function show() {
  const pinned = currentView().at !== null;
  const {state, headline, detail} = judge(pinned);
  document.body.dataset.state = state;
  document.body.classList.toggle('pinned', pinned);
  document.title = `${newAlerts ? `(${newAlerts}) ` : ''}${headline ? `⚠ ${state.toUpperCase()} · ` : ''}Tercet`;
  byId('state').textContent = pinned ? 'held' : state;
  byId('age').textContent = count ? `UTC · ${age(now() - count.watermark)} old` : '';
  byId('local').hidden = !isLocal();
  byId('alarm').hidden = !headline;
  byId('alarm').querySelector('strong').textContent = headline;
  byId('alarm').querySelector('span').textContent = detail;
}

function judge(pinned) {
  if (statusProblem) {
    const others = d3.sort(status?.nodes.filter(node => node.up && node.name !== status.node) ?? [], node => node.site !== status.site).slice(0, 3);
    const such = others.length ? `, such as ${others.map(node => node.name).join(', ')}` : '';
    return {state: 'offline', headline: 'Nothing here is current', detail: `${explain(statusProblem)} Still trying; every other node serves this console too${such}.`};
  }
  if (!status) return {state: 'connecting'};
  const causes = [...new Set(status.held_back_by.map(({kind, name}) => `${kind} ${name}`))].slice(0, 2).join(' and ');
  const why = causes ? ` Waiting for ${causes}.` : '';
  if (status.state === 'frozen') {
    return {
      state: 'frozen',
      headline: `Counting is frozen at ${clock(status.watermark)} UTC, ${age(now() - status.watermark)} ago`,
      detail: `Later calls are not counted yet, and raise no alerts yet.${why}`,
    };
  }
  const behindMs = now() - (pinned || !count ? status.watermark : count.watermark);
  const search = lateSearch(status);
  if (status.state === 'lagging' || (behindMs > FRESH_MS && !document.hidden)) {
    return {state: 'lagging', headline: `Counting is ${age(behindMs)} behind`, detail: `Figures are exact, but late.${why}${search ? ` ${search.headline}.` : ''}`};
  }
  return search ? {state: 'lagging', ...search} : {state: 'live'};
}
