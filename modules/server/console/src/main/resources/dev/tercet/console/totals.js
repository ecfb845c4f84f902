// The count and its rate.

import {Chart} from './chart.js';
import {byId} from './dom.js';
import {noteCount} from './freshness.js';
import {clock, explain, instant, plural, signed, whole} from './words.js';

const chart = new Chart(byId('rate-chart'), [{label: 'a second', colour: '#4fd1c5', value: point => point.triangles}]);

let count = null;

export const countWatermark = () => count?.watermark;

export function showCount(answer) {
  count = answer;
  byId('triangles').textContent = count ? whole(count.triangles) : '–';
  byId('edges').textContent = count ? whole(count.edges) : '–';
  byId('watermark').textContent = count ? clock(count.watermark) : '–';
  byId('watermark').title = count ? instant(count.watermark) : '';
  byId('totals-problem').textContent = '';
  byId('headline-count').textContent = count ? plural(count.triangles, 'triangle') : '';
  noteCount(count);
}

export function showCountProblem(problem) {
  byId('totals-problem').textContent = explain(problem);
}

/** The chart can stay, since its axis dates it. */
export function showRatesProblem() {
  byId('triangle-rate').textContent = '';
  byId('edge-rate').textContent = '';
}

export function showRates({points}) {
  const rates = d3.pairs(points, (before, after) => {
    const seconds = (after.stamp - before.stamp) / 1000;
    return {stamp: after.stamp, triangles: (after.triangles - before.triangles) / seconds, edges: (after.edges - before.edges) / seconds};
  });
  chart.show(rates);
  // A cluster that has just been restored has only one point.
  if (!rates.length) {
    showRatesProblem();
    return;
  }
  byId('triangle-rate').textContent = `${signed(rates.at(-1).triangles)} a second`;
  byId('edge-rate').textContent = `${signed(rates.at(-1).edges)} a second`;
}
