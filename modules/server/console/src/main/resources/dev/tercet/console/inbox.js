// The list of alerts. It is polled on every page and in hidden tabs, so that the tab's title counts the new ones.

import {AlertPanel} from './alert.js';
import {MAX_LIMIT, get} from './api.js';
import {anyChosen, chooseNone, isChosen, keepTicksOf, proposeForChosen, toggle, untick, whenChosen} from './chosen.js';
import {DOUBLE_CLICK_MS} from './clicks.js';
import {button, byId, element, placeholder, toast, update} from './dom.js';
import {noteColleagues} from './edits.js';
import {noteNewAlerts, now} from './freshness.js';
import {earlierBadge, person} from './parts.js';
import {poll} from './poll.js';
import {me} from './session.js';
import {currentView, linkTo} from './view.js';
import {age, dateTime, kindOf, notRefreshed, phone, plural, whole} from './words.js';

const EVERY_MS = 3_000;
const ROWS_A_PAGE = 100;
/** A node sorts only by score, so for another order or a filter the page reads up to this many. */
const MAX_READ = 5_000;
/** Below this width the list and the alert take turns on the screen. It is also in inbox.css. */
const SIDE_BY_SIDE = matchMedia('(min-width: 801px)');

const FOLDERS = {
  new: {title: 'New', state: 'new', empty: 'Nothing is waiting. The cluster keeps looking, and this tab’s title counts new alerts.'},
  mine: {title: 'Mine', state: 'open', onlyMine: true, empty: 'You have no alerts in progress. Take one from New.'},
  team: {title: 'Team', state: 'open', byOwner: true, empty: 'Nobody has an alert in progress.'},
  fraud: {title: 'Fraud', state: 'fraud', empty: 'No alert is marked as fraud.'},
  benign: {title: 'Benign', state: 'benign', empty: 'No alert is marked as benign.'},
};

const ORDERS = {
  score: alert => -alert.score,
  newest: alert => -alert.formed,
  oldest: alert => alert.formed,
  largest: alert => -alert.members.length,
};

/** The {folder, order, hours, find} that is listed. It stays while another page is open. */
let query = null;
let pages = 1;
/** The folder's {alerts, counts, next, verdicts}, or null while it loads. */
let listing = null;
/** The alert that is open, as it was last listed. It marks the place in the list, also once it has left the folder. */
let anchor = null;
/** Whether the filter has changed, and the open alert has yet to be held against it. */
let isFilterNew = false;
/** The ids of the alerts that the latest refresh has put into another's row, and when that was. */
let moved = {ids: new Set(), at: 0};
let readAt = null;
let counts = {};
let stop = () => {};
let panel = null;

export function follow(view) {
  const {folder, order, hours, find} = view.page === 'inbox' ? view : query ?? {folder: 'new', order: 'score', hours: null, find: null};
  if (JSON.stringify({folder, order, hours, find}) !== JSON.stringify(query)) {
    const before = query;
    query = {folder, order, hours, find};
    isFilterNew = find !== null && find !== before?.find && view.alert === panel?.id;
    pages = 1;
    anchor = null;
    if (folder !== before?.folder || hours !== before.hours || needsAll(query) !== needsAll(before)) {
      listing = null;
      readAt = null;
      refresh();
    }
    queueMicrotask(chooseNone);
  }
  byId('order').value = order;
  byId('period').value = hours ?? '';
  if (byId('find').value.trim() !== (find ?? '')) byId('find').value = find ?? '';
  byId('inbox').classList.toggle('chosen', Boolean(view.alert));
  // From another page, the way back leads to the alert that was open.
  if (view.page === 'inbox') byId('to-inbox').dataset.back = location.hash || '#';
  byId('to-inbox').href = view.page === 'inbox' ? '#' : byId('to-inbox').dataset.back ?? '#';
  open(view.page === 'inbox' ? view.alert : null);
  render();
}

/** What a key does in the inbox, if anything. */
export function actionOf({key, repeat}) {
  if (currentView().page !== 'inbox' || !listing) return null;
  const act = action => () => {
    // A key can come before the event that tells of the address which the key before it has set.
    follow(currentView());
    if (!repeat) queueMicrotask(() => (anyChosen() ? proposeForChosen(action) : isFilterNew || panel?.proposeToPress(action)));
  };
  return {
    j: () => step(1),
    k: () => step(-1),
    x: () => toggle(matching().filter(alert => alert.id === panel?.id)),
    X: () => toggle(matching()),
    Escape: chooseNone,
    s: () => byId('find').select(),
    t: act('take'),
    g: act('give'),
    f: act('fraud'),
    b: act('benign'),
  }[key];
}

const needsAll = ({order, find}) => order !== 'score' || find !== null;

/** Colleagues type names in any case. */
const ownerOf = ({owner}) => owner?.toLowerCase() ?? '';

const compare = (a, b) => (FOLDERS[query.folder].byOwner && d3.ascending(ownerOf(a), ownerOf(b)))
  || ORDERS[query.order](a) - ORDERS[query.order](b);

/** Digits are a part of a member's number, however they are spaced, and #17 is an id. Anything else is a part of an owner, or one of the row's words. */
function matches({id, members, score, owner, watched}) {
  const text = query.find?.toLowerCase() ?? '';
  const digits = text.replace(/[+\s().-]/g, '');
  if (/^\d+$/.test(digits)) return id === digits || members.some(member => `00${member}`.startsWith(digits) || String(member).includes(digits));
  const earlier = listing.verdicts?.[id];
  const words = [watched.length && 'watched', ...(earlier ? ['reopened', `was ${earlier}`, earlier] : [])].filter(Boolean);
  return text === `#${id}` || text === kindOf({members, score}).toLowerCase() || (owner ?? '').toLowerCase().includes(text) || words.some(word => word.startsWith(text));
}

const matching = () => listing.alerts.filter(matches).sort(compare);

/** Opens the alert after the open one, or before it, and returns whether there is one. Equal ones come as the node lists them. */
function step(way) {
  const alerts = matching();
  let place = alerts.findIndex(alert => alert.id === panel?.id);
  if (place >= 0) {
    place += way;
  } else {
    const before = anchor ? d3.sum(alerts, alert => (compare(alert, anchor) || anchor.score - alert.score || anchor.id - alert.id) < 0) : 0;
    place = anchor && way < 0 ? before - 1 : before;
  }
  if (alerts[place]) location.assign(linkTo({alert: alerts[place].id}));
  if (place >= pages * ROWS_A_PAGE - 1) showMore();
  return Boolean(alerts[place]);
}

function open(id) {
  if (panel && panel.id === id) return;
  panel?.close();
  const onChange = change => {
    if (change) untick(id);
    refresh();
  };
  panel = id ? new AlertPanel(byId('alert'), id, {onChange, onNext: takeUpNext}) : null;
  if (!panel) byId('alert').replaceChildren(element('div', {className: 'card blank'}, placeholder('empty', 'No alert is open.')));
}

function takeUpNext() {
  if (!(listing && (step(1) || step(-1)))) location.assign(linkTo({folder: 'new', alert: null}));
}

function refresh() {
  stop();
  stop = poll({everyMs: EVERY_MS, evenHidden: true, fetch: () => fetchFolder(FOLDERS[query.folder]), show, fail});
}

async function fetchFolder({state, onlyMine}) {
  const {hours} = query;
  const [limit, wanted] = needsAll(query) ? [MAX_LIMIT, MAX_READ / MAX_LIMIT] : [ROWS_A_PAGE, pages];
  const since = hours ? Math.round(now()) - hours * 3_600_000 : null;
  const alerts = [];
  const verdicts = {};
  let page;
  for (let i = 0; i < wanted && (!page || page.next); i++) {
    page = await get('/v1/alerts', {state, since, owner: onlyMine ? me() : null, limit, cursor: page?.next});
    alerts.push(...page.alerts);
    Object.assign(verdicts, page.verdicts);
  }
  return {...page, alerts, verdicts};
}

function show(answer) {
  const before = listing ? matching() : [];
  listing = answer;
  const ids = matching().map(alert => alert.id).filter((id, place) => before[place] && before[place].id !== id);
  if (ids.length) moved = {ids: new Set(ids), at: performance.now()};
  keepTicksOf(matching());
  readAt = now();
  counts = answer.counts;
  noteNewAlerts(counts.new);
  noteColleagues(answer.alerts.map(alert => alert.owner));
  byId('new-count').hidden = !counts.new;
  byId('new-count').textContent = whole(counts.new);
  byId('queue-problem').hidden = true;
  render();
}

function fail(problem) {
  byId('queue-problem').hidden = false;
  byId('queue-problem').textContent = notRefreshed(readAt, problem);
  render();
}

function render() {
  if (currentView().page !== 'inbox') return;
  const alerts = listing ? matching() : [];
  const isFilteredOut = isFilterNew && listing && panel && !alerts.some(alert => alert.id === panel.id);
  if (listing) isFilterNew = false;
  if (isFilteredOut || (!panel && alerts.length && SIDE_BY_SIDE.matches)) {
    history.replaceState(null, '', linkTo({alert: isFilteredOut ? null : alerts[0].id}));
    follow(currentView());
    return;
  }
  update(byId('folders'), Object.entries(FOLDERS).map(([name, {title, state, onlyMine}]) =>
    element('a', {href: linkTo({folder: name, alert: null}), ariaCurrent: name === query.folder, className: name},
      title, !onlyMine && counts[state] ? element('b', {title: 'Of any time'}, whole(counts[state])) : '')));
  const place = alerts.findIndex(alert => alert.id === panel?.id);
  pages = Math.max(pages, Math.ceil((place + 1) / ROWS_A_PAGE));
  update(byId('alerts'), listing ? rows(alerts) : byId('queue-problem').hidden ? [placeholder('loading', 'Loading…')] : []);
  if (place >= 0 && anchor?.id !== panel.id) byId('alerts').querySelector('[aria-current=true]').scrollIntoView({block: 'nearest'});
  anchor = alerts[place] ?? anchor;
}

function rows(all) {
  const {byOwner, empty} = FOLDERS[query.folder];
  const unread = listing.next && needsAll(query)
    ? [element('p', {className: 'problem stale'}, `Only the ${whole(MAX_READ)} with the highest scores are searched and sorted. Choose a shorter time for the rest.`)] : [];
  if (all.length === 0) {
    return [...unread, placeholder('empty', query.find ? 'No alert in this folder matches.' : query.hours ? 'None of these was found in that time.' : empty)];
  }
  const alerts = all.slice(0, pages * ROWS_A_PAGE);
  const hasMore = needsAll(query) ? all.length > alerts.length : listing.next;
  const listed = !byOwner ? alerts.map(row) : d3.groups(alerts, ownerOf).flatMap(([owner, own]) =>
    [element('h3', {}, owner ? person(own[0].owner) : 'Nobody', element('span', {className: 'quiet'}, `${hasMore ? 'at least ' : ''}${plural(own.length, 'alert')}`)), ...own.map(row)]);
  const extent = needsAll(query) ? `These are ${whole(alerts.length)} of ${whole(all.length)}.` : `These are the ${whole(alerts.length)} with the highest scores.`;
  return [...unread, ...listed, ...(hasMore ? [element('p', {className: 'more quiet'}, extent, button('Show more', showMore))] : [])];
}

function showMore() {
  pages = Math.min(pages, Math.ceil(listing.alerts.length / ROWS_A_PAGE)) + 1;
  refresh();
}

function row(alert) {
  const {id, members, score, formed, owner, watched} = alert;
  const ageMs = now() - formed;
  const tick = event => {
    event.preventDefault();
    if (moved.ids.has(id) && event.timeStamp - moved.at < DOUBLE_CLICK_MS) toast('The list had just moved, so nothing was ticked.', 'problem');
    else toggle([alert]);
  };
  return element('a', {href: linkTo({alert: id}), className: 'row', ariaCurrent: id === panel?.id},
    element('span', {className: 'score', title: 'Score: higher is more surprising', style: `--heat: ${heat(score)}`}, score ? whole(score) : '–'),
    element('strong', {}, kindOf(alert), earlierBadge(listing.verdicts?.[id]), watched.length ? element('span', {className: 'badge watch'}, 'Watched') : ''),
    element('time', {title: dateTime(formed)}, ageMs < 120_000 ? 'just now' : `${age(ageMs)} ago`),
    element('span', {className: 'tick', role: 'checkbox', ariaChecked: isChosen(id), ariaLabel: `Tick alert ${id}`, onclick: tick}),
    element('span', {className: 'numbers'}, members.length ? `#${id} · ${phone(members[0])} and ${members.length - 1} more` : `#${id} · All members were erased`),
    owner && !FOLDERS[query.folder].byOwner ? person(owner) : '');
}

const heat = d3.scaleLog([3, 150], [0, 1]).clamp(true);

whenChosen(wereChanged => (wereChanged ? refresh() : render()));
byId('order').onchange = () => location.assign(linkTo({order: byId('order').value}));
byId('period').onchange = () => location.assign(linkTo({hours: byId('period').value || null}));
byId('find').oninput = () => location.replace(linkTo({find: byId('find').value.trim() || null}));
for (const menu of [byId('order'), byId('period')]) {
  // A menu would keep the keys for itself, which only somebody who works it by key wants.
  let isByKey = false;
  menu.onkeydown = menu.onpointerdown = ({type}) => void (isByKey = type === 'keydown');
  menu.addEventListener('change', () => isByKey || menu.blur());
}
byId('find').onkeydown = event => {
  const {key} = event;
  // The browser would empty the box, while the filter stayed on.
  if (key === 'Escape') event.preventDefault();
  if (key === 'Enter' || key === 'Escape') byId('find').blur();
  if (key === 'Enter') location.assign(linkTo({alert: null}));
};
