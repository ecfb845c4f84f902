// Chosen subscribers' counts as they change, all on one screen and at one T.
/* global d3 */

import {MAX_LIMIT, ask} from './api.js';
import {button, byId, element} from './dom.js';
import {watchList, watchListProblem} from './lists.js';
import {readNumber} from './numbers.js';
import {numberLink} from './parts.js';
import {poll} from './poll.js';
import {Table} from './table.js';
import {linkToWatch} from './view.js';
import {clock, phone, signed, whole} from './words.js';

const EVERY_MS = 2_000;
/** A change is given one time if the looks before and after it were no further apart than this. */
const AT_ONCE_MS = 5_000;

let chosen = [];
let stop = () => {};
/** By number: its {first, last} counts since this tab began to follow it, the T `at` which they were read, and the two between which they last `changed`. */
let seen = new Map();

const gain = change => element('span', {className: change ? 'gain' : 'quiet'}, change ? signed(change) : '–');

const table = new Table(byId('watched'), [
  {title: 'Number', cell: row => numberLink(row.subscriber)},
  {title: 'Triangles', numeric: true, cell: row => whole(row.triangles)},
  {title: 'Gained', numeric: true, cell: row => gain(row.triangles_gained)},
  {title: 'Contacts', numeric: true, cell: row => whole(row.contacts)},
  {title: 'Gained', numeric: true, cell: row => gain(row.contacts_gained)},
  {title: 'Last change', cell: lastChange},
  {title: 'Why', cell: ({subscriber}) => (watchList().has(subscriber)
    ? element('span', {className: 'quiet wrapped'}, watchList().get(subscriber).note || 'On the watch-list')
    : button('Stop following', () => location.assign(linkToWatch(chosen.filter(other => other !== subscriber))), {ariaLabel: `Stop following ${phone(subscriber)}`}))},
]);

function lastChange({changed_after: after, changed_by: by}) {
  if (!by) return '–';
  return by - after > AT_ONCE_MS ? `between ${clock(after)} and ${clock(by)}` : clock(by);
}

export function follow({page, numbers}) {
  stop();
  if (page !== 'watch') return;
  chosen = numbers ?? [];
  byId('to-watch').href = linkToWatch(chosen);
  sessionStorage.setItem('followed', linkToWatch(chosen));
  stop = poll({everyMs: EVERY_MS, fetch: fetchCounts, show, fail: problem => table.failToRefresh(problem)});
}

async function fetchCounts() {
  const all = [...new Set([...chosen, ...watchList().keys()])];
  return all.length ? {...await ask('/v1/subscribers', {numbers: all.slice(0, MAX_LIMIT)}), total: all.length} : {subscribers: []};
}

function show({subscribers, watermark, total}) {
  seen = new Map(subscribers.map(counts => {
    const {first = counts, last = counts, at, changed = []} = seen.get(counts.subscriber) ?? {};
    const isSame = last.triangles === counts.triangles && last.contacts === counts.contacts;
    return [counts.subscriber, {first, last: counts, at: watermark, changed: isSame ? changed : [at, watermark]}];
  }));
  const rows = [...seen.values()].map(({first, last: {subscriber, triangles, contacts}, changed}) => ({
    subscriber, triangles, triangles_gained: triangles - first.triangles, contacts, contacts_gained: contacts - first.contacts,
    changed_after: changed[0], changed_by: changed[1],
  }));
  const extent = total > rows.length ? `only ${whole(rows.length)} of ${whole(total)}` : '';
  table.show({
    rows: d3.sort(rows, row => -row.triangles_gained),
    name: 'watch',
    context: {watermark},
    all: rows.length ? () => ({rows, extent}) : null,
    note: rows.length ? [watchListProblem(), extent, `exact at ${clock(watermark)} UTC`, 'gains count from when you began to look'].filter(Boolean).join(' · ') : '',
    empty: watchListProblem() || 'Nobody is followed yet. Add a number above, or press Follow live under an alert.',
  });
}

byId('to-watch').href = sessionStorage.getItem('followed') ?? linkToWatch([]);
byId('follow-form').onsubmit = async event => {
  event.preventDefault();
  const given = await readNumber(byId('followed'));
  if (!given) return;
  byId('followed').value = '';
  location.assign(linkToWatch([...new Set([...chosen, given.subscriber])]));
};
