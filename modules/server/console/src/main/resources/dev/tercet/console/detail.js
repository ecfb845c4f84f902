// The main panel of Explore: one ring or one subscriber, with every figure at one T.

import {MAX_LIMIT, ask, askAll} from './api.js';
import {Chart} from './chart.js';
import {button, byId, downloadCsv, element, placeholder, toast} from './dom.js';
import {drawAround, drawRing} from './drawing.js';
import {listToggles} from './lists.js';
import {numberLink} from './parts.js';
import {byDate, casesOf} from './past.js';
import {poll} from './poll.js';
import {Table, readable} from './table.js';
import {currentView, linkTo} from './view.js';
import {began, clock, dateTime, explain, instant, percent, phone, plural, whole} from './words.js';

const TRIANGLES_A_PAGE = 200;
const COUNTS_EVERY_MS = 3_000;
const MAX_MEMBERS_ASKED = 32;
const TRIANGLES_A_MEMBER = 1_000;
const MEMBERS_ASKED_AT_ONCE = 4;
/** Subscribers' past is kept for 15 minutes. The margin allows for T moving on meanwhile. */
const HISTORY_KEPT_S = 880;
const HISTORY_SHOWN_S = 600;

let shown = null;

export const detailWatermark = () => shown?.watermark;

export function showNothing() {
  replace(placeholder('empty', 'The first ring to close will be drawn here. Or look up a number, or choose a surge.'));
}

export const showRing = members => open(`Ring of ${members.length}`, panel => fillRing(panel, members));

export const showSubscriber = number => open(phone(number), panel => fillSubscriber(panel, number));

function replace(...content) {
  shown?.chart?.close();
  shown?.stop?.();
  shown = {};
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

function addFacts(panel, facts) {
  panel.facts.append(...Object.entries(facts).map(([name, value]) =>
    element('div', {}, element('dt', {}, name), element('dd', {}, value))));
}

function addTable(panel, title, columns) {
  const section = Table.section(title);
  panel.below.append(section);
  return new Table(section, columns);
}

async function fillRing(panel, members) {
  const {watermark, subscribers} = await ask('/v1/subscribers', {numbers: members, at: currentView().at});
  fixWatermark(panel, watermark);
  addTable(panel, 'Members', [
    {title: 'Number', cell: row => numberLink(row.subscriber)},
    {title: 'Triangles', numeric: true, cell: row => whole(row.triangles)},
    {title: 'Contacts', numeric: true, cell: row => whole(row.contacts)},
    {title: 'Clustering', numeric: true, cell: row => percent(row.clustering)},
  ]).show({rows: subscribers, name: 'ring', context: {watermark}});

  const {triangles, complete} = await trianglesAmong(members, watermark);
  const possible = (members.length * (members.length - 1) * (members.length - 2)) / 6;
  const atLeast = complete ? '' : '≥ ';
  addFacts(panel, {
    'Members': whole(members.length),
    'Triangles among them': atLeast + whole(triangles.length),
    'Of those possible': atLeast + percent(triangles.length / Math.max(1, possible)),
  });
  panel.drawing.replaceChildren(drawRing(members, triangles));
  panel.caption.textContent = complete
    ? 'Every triangle among the members. Click one of them to look closer.'
    : 'The ring is large or its members are busy, so some of its triangles may be missing from the drawing.';
}

async function trianglesAmong(members, at) {
  const inside = new Set(members);
  const asked = members.slice(0, MAX_MEMBERS_ASKED);
  const pages = [];
  for (let i = 0; i < asked.length; i += MEMBERS_ASKED_AT_ONCE) {
    pages.push(...await Promise.all(asked.slice(i, i + MEMBERS_ASKED_AT_ONCE).map(member =>
      ask(`/v1/subscribers/${member}/triangles`, {limit: TRIANGLES_A_MEMBER, at}))));
  }
  const among = pages.flatMap(page => page.triangles.map(triangle => triangle.members))
    .filter(triangle => triangle.every(number => inside.has(number)));
  // A triangle is missed only if none of its three members was listed to the end.
  const unfinished = members.length - pages.filter(page => page.next === null).length;
  return {triangles: [...new Map(among.map(triangle => [String(triangle), triangle])).values()], complete: unfinished < 3};
}

async function fillSubscriber(panel, number) {
  panel.actions.append(...listToggles(number));
  panel.snapshot.after(casesOf(number));
  const counts = await ask(`/v1/subscribers/${number}`, {at: currentView().at});
  fixWatermark(panel, counts.watermark);
  tellOfChanges(panel, counts);
  addFacts(panel, {Triangles: whole(counts.triangles), Contacts: whole(counts.contacts), Clustering: percent(counts.clustering)});
  if (counts.contacts === 0) {
    panel.drawing.replaceChildren(placeholder('empty',
      'No call to or from this number is in the graph at this moment. A number needs its country code, as in +47 912 34 567.'));
    return;
  }
  addDates(panel, counts);
  addHistory(panel, number);
  addContacts(panel, counts);
  const table = addTable(panel, 'Triangles', [
    {title: 'With', cell: row => numberLink(row.contact)},
    {title: 'And', cell: row => numberLink(row.other_contact)},
    {title: 'Closed', cell: row => began(row.closed_at)},
  ]);
  await turnTo(panel, counts, table, {cursor: null, before: 0, previous: null});
}

/** The list by date takes the drawing's place while its button is pressed. */
function addDates(panel, counts) {
  let days = null;
  const toggle = button('By date', () => {
    if (days) days.hidden = !days.hidden;
    else panel.below.before(days = byDate(counts));
    toggle.ariaPressed = !days.hidden;
    for (const part of [panel.facts, panel.drawing, panel.caption]) part.hidden = !days.hidden;
  }, {id: 'by-date', ariaPressed: false, title: 'When its contacts and triangles began'});
  panel.actions.append(toggle);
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
    panel.chart = new Chart(box, [
      {label: 'triangles', colour: '#4fd1c5', value: point => point.triangles},
      {label: 'contacts', colour: '#8ea2ff', value: point => point.edges},
    ]);
    panel.chart.show(points);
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
