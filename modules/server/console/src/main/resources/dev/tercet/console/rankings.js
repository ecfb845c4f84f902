// The tables of rings and surges.

import {byId, element} from './dom.js';
import {numberLink} from './parts.js';
import {Table} from './table.js';
import {currentView, linkTo} from './view.js';
import {clock, phone, span, whole} from './words.js';

const closed = {
  title: 'Triangles closed',
  numeric: true,
  cell: (row, rows) => element('div', {className: 'bar', style: `--share: ${row.closed / rows[0].closed}`}, whole(row.closed)),
};

const ringLink = ({members}) => element('a', {href: linkTo({ring: members, number: null})},
  element('span', {className: 'number'}, phone(members[0])), ` and ${members.length - 1} more`);

export const ringTable = new Table(byId('rings'), [{title: 'Members', cell: ringLink}, closed]);
export const surgeTable = new Table(byId('surges'), [{title: 'Number', cell: row => numberLink(row.subscriber)}, closed]);

export const showRings = answer => show(ringTable, 'rings', answer.rings, answer, 'No ring closed');
export const showSurges = answer => show(surgeTable, 'surges', answer.subscribers, answer, 'No triangle closed');

function show(table, name, rows, {since, watermark, cut_short: isCutShort}, nothing) {
  const empty = isCutShort
    ? 'So many hubs closed triangles that nobody else could be ranked. Tick Hubs, or choose a shorter window.'
    : `${nothing} in the last ${span(currentView().window)}.`;
  const note = `${clock(since)} to ${clock(watermark)}${isCutShort ? ', cut short by hubs' : ''}`;
  table.show({rows, name, context: {since, watermark}, note, empty});
}
