// The tables of rings and surges.

import {MAX_LIMIT} from './api.js';
import {byId, element} from './dom.js';
import {numberLink} from './parts.js';
import {Table} from './table.js';
import {LONGEST_SHORT_S, currentView, linkTo} from './view.js';
import {clock, minute, phone, span, whole} from './words.js';

const isByDays = () => currentView().window > LONGEST_SHORT_S;

const closed = {
  title: 'Triangles closed',
  numeric: true,
  cell: (row, rows) => element('div', {className: 'bar', style: `--share: ${row.closed / rows[0].closed}`}, whole(row.closed)),
};

const ringLink = ({members}) => element('a', {href: linkTo({ring: members, number: null, group: null, on: null})},
  element('span', {className: 'number'}, phone(members[0])), ` and ${members.length - 1} more`);

export const ringTable = new Table(byId('rings'), [{title: 'Members', cell: ringLink}, closed]);
export const surgeTable = new Table(byId('surges'), [{title: 'Number', cell: row => numberLink(row.subscriber)},
  {...closed, title: () => (isByDays() ? 'Triangles received' : closed.title)}]);

/** The places that a table shows. One more is asked for, to learn whether there are others. */
export const RANKED = 50;

/** An answer's `askAgain(limit)` gives the same ranking at the same T. */
export const showRings = answer => show(ringTable, 'rings', 'rings', answer, 'No ring closed');

export function showSurges(answer) {
  const {prefix, hubs} = currentView();
  const about = {prefix: prefix ?? '', hubs: hubs ? 'included' : 'left out'};
  if (!isByDays()) {
    show(surgeTable, 'surges', 'subscribers', answer, 'No triangle closed', {about});
    return;
  }
  const {older, subscribers: [leader]} = answer;
  const remark = 'These go by when their records arrived, so history that was loaded in this time counts. “By date” goes by first calls.'
    + (older ? ` For ${phone(leader.subscriber)}, ${whole(older)} of them are such history, or have left the graph since.` : '');
  show(surgeTable, 'surges', 'subscribers', answer, 'No triangle was received', {about, remark, exported: ({subscriber, closed: received}) => ({subscriber, received})});
}

/** `about` goes into each row of the file, and `exported` gives that row's own fields. */
function show(table, name, field, answer, nothing, {about = {}, remark = '', exported = row => row} = {}) {
  const {[field]: rows, since, watermark, cut_short: isCutShort, askAgain} = answer;
  const hasMore = rows.length > RANKED;
  const empty = isCutShort
    ? 'So many hubs closed triangles that nobody else could be ranked. Tick Hubs, or choose a shorter window.'
    : `${nothing} in the last ${span(Math.min(currentView().window, field === 'rings' ? LONGEST_SHORT_S : Infinity))}.`;
  const note = `${watermark - since > 3_600_000 ? `since ${minute(since)} UTC` : `${clock(since)} to ${clock(watermark)}`}${hasMore ? `, top ${RANKED}` : ''}${isCutShort ? ', cut short by hubs' : ''}`;
  const all = async () => {
    const {[field]: longest, cut_short: isStillShort} = hasMore ? await askAgain(MAX_LIMIT) : answer;
    return {rows: longest.map(exported), extent: isStillShort || longest.length === MAX_LIMIT ? `only the top ${longest.length}` : null};
  };
  table.show({rows: rows.slice(0, RANKED), name, context: {since, watermark, ...about}, note, remark, empty, all: rows.length ? all : null});
}
