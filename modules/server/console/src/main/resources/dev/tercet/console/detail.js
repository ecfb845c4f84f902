// The main panel of Explore: one ring or one subscriber, with every figure at one T.

import {MAX_LIMIT, ask, askAll} from './api.js';
import {caseButton, existingCases} from './cases.js';
import {Chart} from './chart.js';
import {button, byId, downloadCsv, element, placeholder, toast} from './dom.js';
import {drawAround} from './drawing.js';
import {nearTable, showGroupByDay} from './group.js';
import {listToggles} from './lists.js';
import {fact, numberLink} from './parts.js';
import {byDate, casesOf, curveOf} from './past.js';
import {poll} from './poll.js';
import {Table, readable} from './table.js';
import {currentView, linkTo} from './view.js';
import {began, clock, dateTime, explain, instant, percent, phone, plural, whole} from './words.js';

const TRIANGLES_A_PAGE = 200;
const COUNTS_EVERY_MS = 3_000;
/** Subscribers' past is kept for 15 minutes. The margin allows for T moving on meanwhile. */
const HISTORY_KEPT_S = 880;
const HISTORY_SHOWN_S = 600;

let shown = null;

export const detailWatermark = () => shown?.watermark;

export function showNothing() {
  replace(placeholder('empty', 'The first ring to close will be drawn here. Or look up a number, or choose a surge.'));
}

export const showRing = members => open(`Ring of ${members.length}`, panel => fillGroup(panel, members, {searchAtOnce: false}));

/** Numbers that an analyst has chosen. */
export const showGroup = members => open(`Group of ${members.length}`, panel => fillGroup(panel, members, {searchAtOnce: true}));

export const showSubscriber = number => open(phone(number), panel => fillSubscriber(panel, number));

function replace(...content) {
  shown?.charts?.forEach(chart => chart.close());
  shown?.stop?.();
  shown = {charts: []};
  byId('detail').replaceChildren(...content);
  return shown;
}

/** Each opening has elements of its own, so a late answer to an earlier one changes nothing on the screen. */
async function open(title, fill) {
  const parts = {
    note: element('span', {className: 'note'}),
    snapshot: element('p', {className: 'snapshot'}),
    actions: element('span', {className: 'actions'}),
    facts: element('dl', {className: 'facts'}),
    drawing: element('div', {className: 'drawing'}, placeholder('loading', 'Loading…')),
    caption: element('div', {className: 'caption'}),
    below: element('div', {className: 'below'}),
  };
  const refresh = button('Refresh', () => open(title, fill), {hidden: currentView().at !== null});
  const head = element('div', {className: 'head'}, element('h1', {}, title), parts.note, parts.actions, refresh);
  const panel = Object.assign(replace(head, parts.snapshot, element('div', {className: 'anchor'}, parts.facts), parts.drawing, parts.caption, parts.below), parts);
  await fill(panel).catch(problem => {
    panel.drawing.replaceChildren(placeholder('problem', explain(problem)));
    if (problem.code === 'history_gone' && panel === shown && currentView().at) {
      toast('That moment is no longer kept, so this shows the same numbers as they are now.');
      location.replace(linkTo({at: null}));
    }
  });
}

function fixWatermark(panel, watermark) {
  panel.watermark = watermark;
  panel.note.textContent = `exact at ${clock(watermark)} UTC`;
  panel.note.title = instant(watermark);
  if (!currentView().at) panel.snapshot.textContent = `A snapshot of ${dateTime(watermark)}. It does not follow new calls. Press Refresh to see them.`;
}

/** Redrawing would take away the analyst's page and zoom, so the panel stays, and tells when the counts have moved on. */
function tellOfChanges(panel, {subscriber, triangles, contacts}) {
  if (panel !== shown || currentView().at) return;
  panel.stop = poll({
    everyMs: COUNTS_EVERY_MS,
    fetch: () => ask(`/v1/subscribers/${subscriber}`),
    show: later => {
      if (later.triangles === triangles && later.contacts === contacts) return;
      panel.snapshot.classList.add('outdated');
      panel.snapshot.textContent = `This snapshot is out of date. At ${clock(later.watermark)} UTC the number has `
        + `${plural(later.triangles, 'triangle')} and ${plural(later.contacts, 'contact')}. Press Refresh to see them.`;
    },
  });
}

function addTable(panel, title, columns) {
  const section = Table.section(title);
  panel.below.append(section);
  return new Table(section, columns);
}

async function fillGroup(panel, members, {searchAtOnce}) {
  panel.actions.append(caseButton(members));
  panel.snapshot.after(existingCases(members));
  const {watermark, subscribers} = await ask('/v1/subscribers', {numbers: members, at: currentView().at});
  fixWatermark(panel, watermark);
  addTable(panel, 'Members', [
    {title: 'Number', cell: row => numberLink(row.subscriber)},
    {title: 'Triangles', numeric: true, cell: row => whole(row.triangles)},
    {title: 'Contacts', numeric: true, cell: row => whole(row.contacts)},
    {title: 'Clustering', numeric: true, cell: row => percent(row.clustering)},
  ]).show({rows: subscribers, name: 'ring', context: {watermark}});
  panel.below.append(nearTable(members, watermark, {searchAtOnce}));
  await showGroupByDay(panel, members);
}

async function fillSubscriber(panel, number) {
  panel.actions.append(...listToggles(number), caseButton([number]));
  panel.snapshot.after(casesOf(number));
  const counts = await ask(`/v1/subscribers/${number}`, {at: currentView().at});
  fixWatermark(panel, counts.watermark);
  tellOfChanges(panel, counts);
  panel.facts.append(fact('Triangles', whole(counts.triangles)), fact('Contacts', whole(counts.contacts)), fact('Clustering', percent(counts.clustering)));
  if (counts.contacts === 0) {
    panel.drawing.replaceChildren(placeholder('empty',
      'No call to or from this number is in the graph at this moment. A number needs its country code, as in +47 912 34 567.'));
    return;
  }
  addViews(panel, [
    {id: 'by-date', label: 'By date', title: 'When its contacts and triangles began', make: () => [curveOf(counts, panel.charts), byDate(counts)]},
    {id: 'near', label: 'Near', title: 'Who calls it, or shares contacts with it', make: () => [nearTable([number], counts.watermark, {searchAtOnce: true})]},
  ]);
  addHistory(panel, number);
  addContacts(panel, counts);
  const table = addTable(panel, 'Triangles', [
    {title: 'With', cell: row => numberLink(row.contact)},
    {title: 'And', cell: row => numberLink(row.other_contact)},
    {title: 'Closed', cell: row => began(row.closed_at)},
  ]);
  await turnTo(panel, counts, table, {cursor: null, before: 0, previous: null});
}

/** A view takes the drawing's place while its button is pressed. It is made when it is first wanted. */
function addViews(panel, views) {
  const boxes = new Map();
  const choose = chosen => {
    if (chosen && !boxes.has(chosen)) {
      boxes.set(chosen, element('div', {className: 'view'}, ...chosen.make()));
      panel.below.before(boxes.get(chosen));
    }
    boxes.forEach((box, view) => (box.hidden = view !== chosen));
    toggles.forEach((toggle, i) => (toggle.ariaPressed = views[i] === chosen));
    for (const part of [panel.facts, panel.drawing, panel.caption]) part.hidden = Boolean(chosen);
  };
  const toggles = views.map(view =>
    button(view.label, () => choose(boxes.get(view)?.hidden === false ? null : view), {id: view.id, ariaPressed: false, title: view.title}));
  panel.actions.append(...toggles);
}

async function addHistory(panel, number) {
  const box = element('div', {className: 'chart'});
  const key = element('span', {className: 'note key'}, element('i', {}, 'triangles'), element('i', {}, 'contacts'));
  const save = button('CSV', null, {disabled: true, title: 'Its counts now, and over these minutes'});
  panel.below.append(element('div', {className: 'history'}, element('div', {className: 'head'}, element('h2', {}, 'History'), key, save), box));
  try {
    const ageS = Math.ceil(((await ask('/v1/count')).watermark - panel.watermark) / 1000);
    const windowS = Math.max(1, Math.min(HISTORY_SHOWN_S, HISTORY_KEPT_S - ageS));
    const {points} = await ask('/v1/history', {number, window_s: windowS, points: 121, at: panel.watermark});
    if (panel !== shown) return;
    const chart = new Chart(box, [
      {label: 'triangles', colour: '#4fd1c5', value: point => point.triangles},
      {label: 'contacts', colour: '#8ea2ff', value: point => point.edges},
    ]);
    panel.charts.push(chart);
    chart.show(points);
    save.disabled = false;
    save.onclick = () => downloadCsv(`counts-${number}-${panel.watermark}.csv`,
      points.toReversed().map(({stamp, triangles, edges}) => readable({subscriber: number, stamp, triangles, contacts: edges})));
  } catch (problem) {
    box.append(placeholder('problem', explain(problem)));
  }
}

function addContacts(panel, {subscriber, contacts: total, watermark}) {
  const table = addTable(panel, 'Contacts', [
    {title: 'Number', cell: row => numberLink(row.subscriber)},
    {title: 'First call', cell: row => began(row.first_seen)},
  ]);
  const path = `/v1/subscribers/${subscriber}/contacts`;
  const all = async onPage => ({rows: await askAll(path, 'contacts', watermark, onPage)});
  const showAfter = (before, cursor) => ask(path, {limit: MAX_LIMIT, cursor, at: watermark}).then(({contacts, next}) => {
    const rows = [...before, ...contacts];
    table.show({
      rows,
      name: `contacts-${subscriber}`,
      context: {contact_of: subscriber, watermark},
      ...(next && {note: `${whole(rows.length)} of ${whole(total)}`, all, onMore: () => showAfter(rows, next)}),
    });
  }, problem => (cursor ? toast(explain(problem), 'problem') : table.fail(problem)));
  showAfter([], null);
}

/** A place is a page's cursor, the number of triangles before it, and the place before it. */
async function turnTo(panel, counts, table, place) {
  const {subscriber, watermark} = counts;
  const turn = (label, to) => element('button', {disabled: !to, onclick: () => turnTo(panel, counts, table, to)}, label);
  panel.drawing.replaceChildren(placeholder('loading', 'Loading…'));
  panel.caption.replaceChildren();
  let page;
  try {
    page = await ask(`/v1/subscribers/${subscriber}/triangles`, {limit: TRIANGLES_A_PAGE, cursor: place.cursor, at: watermark});
  } catch (problem) {
    panel.drawing.replaceChildren(placeholder('problem', explain(problem)));
    panel.caption.replaceChildren(turn('Try again', place));
    table.fail(problem);
    return;
  }
  const triangles = page.triangles.map(triangle => triangle.members);
  const through = place.before + triangles.length;
  const empty = counts.triangles === 0 ? 'No two of its contacts know each other.' : 'None among this stretch of its contacts.';
  const rowOf = ({members, closed_at}) => {
    const [contact, other] = members.filter(member => member !== subscriber);
    return {subscriber, contact, other_contact: other, closed_at};
  };
  const rows = page.triangles.map(rowOf);
  const isPart = rows.length < counts.triangles;
  const all = async onPage => ({rows: (await askAll(`/v1/subscribers/${subscriber}/triangles`, 'triangles', watermark, onPage)).map(rowOf)});
  const note = isPart ? `${whole(rows.length)} of ${whole(counts.triangles)}` : '';
  table.show({rows, name: `triangles-${subscriber}`, context: {watermark}, note, empty, all: isPart ? all : null});
  panel.drawing.replaceChildren(rows.length ? drawAround(subscriber, triangles) : placeholder('empty', empty));
  if (triangles.length === counts.triangles) {
    panel.caption.append(rows.length ? 'All of its triangles. Scroll to zoom; click a contact to follow it.' : '');
  } else {
    panel.caption.append(
      rows.length ? `Too many to draw at once: triangles ${whole(place.before + 1)} to ${whole(through)} of ${whole(counts.triangles)}.` : '',
      turn('Previous', place.previous),
      turn('Next', page.next && {cursor: page.next, before: through, previous: place}));
  }
}
