// The count, its rate, and how far to trust that it is current.

import {isLocal} from './api.js';
import {Chart} from './chart.js';
import {byId} from './dom.js';
import {currentView} from './view.js';
import {age, cause, clock, explain, instant, whole} from './words.js';

/** The promise is that T is within this of now. Older figures get a warning, even if the node reports that it is fresh. */
const FRESH_MS = 15_000;

const chart = new Chart(byId('rate-chart'), [{label: 'a second', colour: '#4fd1c5', value: point => point.triangles}]);

let count = null;
let status = null;
let statusProblem = null;
/** Ages follow the cluster's clock, since the browser's may be wrong. */
let clockOffsetMs = 0;

export const countWatermark = () => count?.watermark;

export function showCount(answer) {
  count = answer;
  byId('triangles').textContent = count ? whole(count.triangles) : '–';
  byId('edges').textContent = count ? whole(count.edges) : '–';
  byId('watermark').textContent = count ? clock(count.watermark) : '–';
  byId('watermark').title = count ? instant(count.watermark) : '';
  byId('totals-problem').textContent = '';
  showFreshness();
}

export function showCountProblem(problem) {
  byId('totals-problem').textContent = explain(problem);
}

export function showRates({points}) {
  const rates = d3.pairs(points, (before, after) => {
    const seconds = (after.stamp - before.stamp) / 1000;
    return {stamp: after.stamp, triangles: (after.triangles - before.triangles) / seconds, edges: (after.edges - before.edges) / seconds};
  });
  chart.show(rates);
  byId('triangle-rate').textContent = `+${whole(rates.at(-1).triangles)} a second`;
  byId('edge-rate').textContent = `+${whole(rates.at(-1).edges)} a second`;
}

export function noteStatus(answer) {
  status = answer;
  statusProblem = null;
  clockOffsetMs = status.now - Date.now();
  byId('served-by').textContent = `via ${status.node}`;
  showFreshness();
}

export function noteStatusProblem(problem) {
  statusProblem = problem;
  showFreshness();
}

function showFreshness() {
  const now = Date.now() + clockOffsetMs;
  const pinned = currentView().at !== null;
  const {state, headline, detail} = judge(now, pinned);
  document.body.dataset.state = state;
  document.body.classList.toggle('pinned', pinned);
  document.title = headline ? `⚠ ${state.toUpperCase()} · Tercet` : 'Tercet';
  byId('state').textContent = pinned ? 'pinned' : state;
  byId('age').textContent = count ? `UTC · ${age(now - count.watermark)} old` : '';
  byId('local').hidden = !isLocal();
  byId('alarm').hidden = !headline;
  byId('alarm').querySelector('strong').textContent = headline;
  byId('alarm').querySelector('span').textContent = detail;
}

function judge(now, pinned) {
  if (statusProblem) {
    return {state: 'offline', headline: 'Nothing here is current', detail: `${explain(statusProblem)} Still trying; every other node serves this console too.`};
  }
  if (!status) return {state: 'connecting'};
  const causes = status.held_back_by.slice(0, 2).map(cause).join('; ');
  const why = causes ? ` Held back by ${causes}.` : '';
  if (status.state === 'frozen') {
    return {
      state: 'frozen',
      headline: `T is frozen at ${clock(status.watermark)} UTC, ${age(now - status.watermark)} ago`,
      detail: `Later calls are not counted yet.${why}`,
    };
  }
  const behindMs = now - (pinned || !count ? status.watermark : count.watermark);
  return status.state === 'lagging' || (behindMs > FRESH_MS && !document.hidden)
    ? {state: 'lagging', headline: `T is ${age(behindMs)} behind`, detail: `Figures are exact, but late.${why}`}
    : {state: 'live'};
}
