// Some numbers together: their links on any day, and who is near them.
/* global d3 */

import {MAX_LIMIT, ask} from './api.js';
import {button, downloadCsv, element, placeholder} from './dom.js';
import {drawGroup} from './drawing.js';
import {fact, numberLink} from './parts.js';
import {Table, readable} from './table.js';
import {currentView, linkTo, linkToGroup} from './view.js';
import {explain, percent, whole} from './words.js';

const DAYS_KNOWN = 90;
const MAX_DRAWN_LINKS = 5_000;
const NEAR_SHOWN = 50;

const isoDay = d3.utcFormat('%Y-%m-%d');

/** Fills the panel's facts, drawing and caption, in which a slider goes back to the day before the group's first known link. */
export async function showGroupByDay(panel, members) {
  const {watermark} = panel;
  const read = day => ask('/v1/group', {numbers: members, on: day && isoDay(day), at: watermark});
  const present = await read(null);
  const today = d3.utcDay(watermark);
  const oldest = d3.min(present.edges, edge => edge.first_seen) ?? watermark;
  const dayOf = back => d3.utcDay.offset(today, -back);
  const reach = Math.min(DAYS_KNOWN - 1, d3.utcDay.count(oldest, today) + 1);
  const shared = currentView().on;
  const slider = element('input', {id: 'day', type: 'range', min: -reach, max: 0, ariaLabel: 'Day'});
  slider.value = shared ? d3.utcDay.count(today, new Date(shared)) : 0;
  const chosen = () => dayOf(-slider.valueAsNumber);
  const label = element('output', {id: 'day-shown'});
  const save = button('CSV', null, {title: 'These links, and when the first call of each was made'});
  const ofToday = [...panel.below.children];
  const ofDay = Object.assign(Table.section('Members on that day'), {id: 'members-then'});
  const table = new Table(ofDay, [{title: 'Number', cell: row => numberLink(row.subscriber)},
    {title: 'Links in the group', numeric: true, cell: row => whole(row.links_in_group)}]);
  panel.below.append(ofDay);
  // No figure of one day may stand under the name of another.
  const turn = () => {
    const isPast = slider.valueAsNumber !== 0;
    label.textContent = slider.ariaValueText = isPast ? `End of ${d3.utcFormat('%a %-d %b')(chosen())}` : 'Today';
    ofToday.forEach(section => (section.hidden = isPast));
    ofDay.hidden = !isPast;
    table.loading();
    save.disabled = true;
    panel.facts.replaceChildren();
    panel.drawing.replaceChildren(placeholder('loading', 'Loading…'));
  };
  const show = async () => {
    const day = chosen();
    turn();
    const group = await (slider.valueAsNumber ? read(day) : Promise.resolve(present)).catch(problem => ({problem}));
    if (+day !== +chosen()) return;
    draw(panel, members, group);
    if (group.problem) {
      table.fail(group.problem);
      return;
    }
    const links = d3.rollup(group.edges.flatMap(edge => edge.members), own => own.length, number => number);
    table.show({rows: members.map(subscriber => ({subscriber, links_in_group: links.get(subscriber) ?? 0})), name: `members-${isoDay(day)}`, context: {day: isoDay(day), watermark}});
    save.disabled = !group.edges.length;
    save.onclick = () => downloadCsv(`links-${isoDay(day)}-${watermark}.csv`,
      group.edges.map(({members: [a, b], first_seen}) => readable({a, b, first_seen, watermark})));
  };
  slider.oninput = turn;
  // A drag that ends where it began changes nothing.
  slider.onpointerup = () => setTimeout(() => panel.drawing.querySelector('.loading') && show());
  slider.onchange = () => {
    if (currentView().group || currentView().ring) history.replaceState(null, '', linkTo({on: slider.valueAsNumber ? isoDay(chosen()) : null}));
    show();
  };
  panel.caption.replaceChildren(element('span', {}, 'Its present links, by their first calls (UTC)'), slider, label, save);
  await show();
}

function draw(panel, members, {edges, triangles, problem}) {
  if (problem) {
    panel.facts.replaceChildren();
    panel.drawing.replaceChildren(placeholder('problem', explain(problem)));
    return;
  }
  const possible = (members.length * (members.length - 1) * (members.length - 2)) / 6;
  panel.facts.replaceChildren(fact('Members', whole(members.length)), fact('Links', whole(edges.length)),
    fact('Triangles among them', whole(triangles)), fact('Of those possible', percent(triangles / Math.max(1, possible))));
  panel.drawing.replaceChildren(edges.length > MAX_DRAWN_LINKS
    ? placeholder('empty', 'There are too many links to draw. The CSV has them all.')
    : drawGroup(members, edges.map(edge => edge.members), triangles));
}

/** The search reads thousands of rows, so for a ring that is drawn unasked it waits for a click. */
export function nearTable(numbers, watermark, {searchAtOnce}) {
  const section = Object.assign(Table.section('Who is near'), {id: 'near-table'});
  const table = new Table(section, [
    {title: 'Number', cell: row => numberLink(row.subscriber)},
    {title: 'Direct links', numeric: true, cell: row => whole(row.direct)},
    {title: 'Shared contacts', numeric: true, cell: row => whole(row.shared)},
    {title: '', cell: row => element('a', {href: linkToGroup([...numbers, row.subscriber]), title: 'Look at them together'}, 'Add')},
  ]);
  const read = limit => ask('/v1/near', {numbers, limit, at: watermark}).then(answer => answer.subscribers);
  const all = () => read(MAX_LIMIT).then(rows => ({rows, extent: rows.length === MAX_LIMIT ? `only the top ${MAX_LIMIT}` : null}));
  const search = () => {
    table.loading();
    read(NEAR_SHOWN).then(rows => table.show({
      rows, name: 'near', context: {watermark}, note: 'without hubs', empty: 'Nobody else is within two steps.', all: rows.length ? all : null,
    }), problem => table.fail(problem));
  };
  if (searchAtOnce) search();
  else section.querySelector('.rows').replaceChildren(element('p', {className: 'more'}, button('Find who is near', search, {id: 'find-near'})));
  return section;
}
