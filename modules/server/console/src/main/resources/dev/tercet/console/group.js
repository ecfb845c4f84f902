// Some numbers together: their links on any day, who is near them, and a case about them.
/* global d3 */

import {MAX_LIMIT, ask, send} from './api.js';
import {agree, button, downloadCsv, element, placeholder, toast} from './dom.js';
import {drawGroup} from './drawing.js';
import {fact, numberLink} from './parts.js';
import {Table, readable} from './table.js';
import {currentView, linkTo, linkToAlert, linkToGroup} from './view.js';
import {explain, explainChange, percent, plural, whole} from './words.js';

const DAYS_KNOWN = 90;
const MAX_DRAWN_LINKS = 5_000;
const MAX_CASE_MEMBERS = 100;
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
  const name = () => {
    label.textContent = slider.ariaValueText = slider.valueAsNumber ? `End of ${d3.utcFormat('%a %-d %b')(chosen())}` : 'Today';
  };
  const show = async () => {
    const day = chosen();
    name();
    const group = await (slider.valueAsNumber ? read(day) : Promise.resolve(present)).catch(problem => ({problem}));
    if (+day !== +chosen()) return;
    draw(panel, members, group);
    save.disabled = !group.edges?.length;
    save.onclick = () => downloadCsv(`links-${isoDay(day)}-${watermark}.csv`,
      group.edges.map(({members: [a, b], first_seen}) => readable({a, b, first_seen, watermark})));
  };
  slider.oninput = name;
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

/** Pressing it again after a failure sends the same key, so it opens one case at most. */
export function caseButton(members) {
  const key = crypto.getRandomValues(new Uint32Array(4)).join('-');
  const open = async () => {
    if (!await agree(`Open a case about ${plural(members.length, 'number')}? It will be yours, and your colleagues will see it.`,
      {yes: 'Open it', no: 'Not now'})) return;
    await send('POST', '/v1/alerts', {members, edit_id: key})
      .then(({id}) => location.assign(linkToAlert(id, 'mine')), problem => toast(explainChange(problem), 'problem'));
  };
  const isTooLarge = members.length > MAX_CASE_MEMBERS;
  return button('Open a case', open, {id: 'open-case', disabled: isTooLarge, title: isTooLarge ? `A case has up to ${MAX_CASE_MEMBERS} members` : ''});
}
