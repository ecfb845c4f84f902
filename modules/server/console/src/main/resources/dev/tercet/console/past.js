// A subscriber's past: the alerts that it has been in, and when its contacts and triangles began.
/* global d3 */

import {ask, askAll, get} from './api.js';
import {Chart} from './chart.js';
import {button, downloadCsv, element, heading, placeholder} from './dom.js';
import {earlierBadge, numberLink, stateBadge} from './parts.js';
import {readable} from './table.js';
import {linkToAlert} from './view.js';
import {began, explain, kindOf, minute, plural, whole} from './words.js';

const MAX_CASES = 50;
const SPANS_DAYS = [7, 30, 90];
const USUAL_DAYS = 30;
const MAX_DATED_ROWS = 20_000;

/** Fills itself in. */
export function casesOf(number) {
  const box = element('div', {className: 'cases quiet'}, 'Looking for its alerts…');
  readCases(number).then(content => box.replaceChildren(...content),
    problem => box.replaceChildren(element('span', {className: 'problem'}, `Its alerts are not known. ${explain(problem)}`)));
  return box;
}

async function readCases(number) {
  const {alerts, next, verdicts} = await get('/v1/alerts', {number, limit: MAX_CASES});
  const content = [alerts.length ? `In ${next ? 'over ' : ''}${plural(alerts.length, 'alert')}:` : 'It is in no alert of the last 90 days.'];
  for (const {id, members, score, formed, state, owner} of d3.sort(alerts, alert => -alert.formed)) {
    content.push(element('a', {href: linkToAlert(id)}, stateBadge(state), verdicts[id] ? await earlierVerdictOn(number, id) : '',
      `#${id}, ${kindOf({members, score}).toLowerCase()}, ${minute(formed)}${owner ? `, ${owner}` : ''}`));
  }
  return content;
}

/** A verdict that a ring has outgrown covers only the members that it had then. */
async function earlierVerdictOn(number, id) {
  const {verdicts} = await get(`/v1/alerts/${id}`);
  return earlierBadge(verdicts.findLast(verdict => verdict.members.includes(number))?.state)
    || element('span', {className: 'badge'}, 'Joined after the verdict');
}

/** How many of its present contacts and triangles had begun by each day. Fills itself in, and adds its chart to `charts`. */
export function curveOf({subscriber, watermark}, charts) {
  const box = element('div', {className: 'chart'}, placeholder('loading', 'Loading…'));
  const save = button('CSV', null, {id: 'save-days', disabled: true});
  let show = () => {};
  const spans = SPANS_DAYS.map(count => button(`${count} days`, () => show(count), {value: count, ariaPressed: count === USUAL_DAYS}));
  ask(`/v1/subscribers/${subscriber}/days`, {days: SPANS_DAYS.at(-1), at: watermark}).then(({days}) => {
    box.replaceChildren();
    const chart = new Chart(box, [
      {label: 'triangles', colour: '#4fd1c5', value: point => point.triangles},
      {label: 'contacts', colour: '#8ea2ff', value: point => point.contacts},
    ], d3.utcFormat('%-d %b'));
    charts.push(chart);
    show = count => {
      const rows = days.slice(-count);
      chart.show(rows.map(row => ({...row, stamp: Date.parse(row.day)})));
      spans.forEach(span => (span.ariaPressed = Number(span.value) === count));
      save.onclick = () => downloadCsv(`days-${subscriber}-${watermark}.csv`, rows.map(row => readable({subscriber, ...row, watermark})));
    };
    save.disabled = false;
    show(USUAL_DAYS);
  }, problem => box.replaceChildren(placeholder('problem', explain(problem))));
  const key = element('span', {className: 'note key'}, element('i', {}, 'triangles'), element('i', {}, 'contacts'));
  return element('div', {id: 'curve'}, heading('By the end of each day', key, ...spans, save), box);
}

/** Its present contacts and triangles, by the day on which each began. Fills itself in. */
export function byDate(counts) {
  const box = element('div', {className: 'days rows', tabIndex: 0}, placeholder('loading', 'Loading…'));
  const read = async field => (counts[field] > MAX_DATED_ROWS ? null
    : askAll(`/v1/subscribers/${counts.subscriber}/${field}`, field, counts.watermark, () => {}));
  Promise.all([read('contacts'), read('triangles')]).then(([contacts, triangles]) => {
    const items = [
      ...(contacts ?? []).map(({subscriber, first_seen: stamp}) => ({stamp, others: [subscriber]})),
      ...(triangles ?? []).map(({members, closed_at: stamp}) => ({stamp, others: members.filter(member => member !== counts.subscriber)})),
    ];
    const leftOut = Object.entries({contacts, triangles}).filter(([, rows]) => !rows).map(([field]) =>
      element('p', {className: 'problem stale'}, `It has over ${whole(MAX_DATED_ROWS)} ${field}, so they are left out here. Their CSV has the dates.`));
    box.replaceChildren(...leftOut, ...d3.groups(d3.sort(items, item => -item.stamp), item => item.stamp && +d3.utcDay(item.stamp)).map(day));
  }, problem => box.replaceChildren(placeholder('problem', explain(problem))));
  return box;
}

/** A day's rows are made only once it is opened, since there may be thousands. */
function day([start, items], place, days) {
  const contacts = d3.sum(items, item => item.others.length === 1);
  const list = element('ul');
  const fill = () => list.replaceChildren(...items.map(({stamp, others}) =>
    element('li', {}, element('time', {}, began(stamp)), element('span', {className: 'quiet'}, others.length === 1 ? 'contact' : 'triangle'), ...others.map(numberLink))));
  return element('details', {open: days.length === 1, ontoggle: fill},
    element('summary', {}, element('strong', {}, start ? d3.utcFormat('%A %-d %B %Y (UTC)')(start) : 'Over 90 days ago, or unknown'),
      ` ${plural(contacts, 'contact')} · ${plural(items.length - contacts, 'triangle')}`),
    list);
}
