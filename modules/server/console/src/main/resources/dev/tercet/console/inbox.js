// The list of alerts. It is polled on every page and in hidden tabs, so that the tab's title counts the new ones.

import {AlertPanel} from './alert.js';
import {get} from './api.js';
import {button, byId, element, placeholder, update} from './dom.js';
import {noteNewAlerts, now} from './freshness.js';
import {person} from './parts.js';
import {poll} from './poll.js';
import {me} from './session.js';
import {currentView, linkTo} from './view.js';
import {age, dateTime, notRefreshed, phone, plural, whole} from './words.js';

const EVERY_MS = 3_000;
const ROWS_A_PAGE = 100;
/** Below this width the list and the alert take turns on the screen. It is also in inbox.css. */
const SIDE_BY_SIDE = matchMedia('(min-width: 801px)');

const FOLDERS = {
  new: {title: 'New', state: 'new', empty: 'Nothing is waiting. The cluster keeps looking, and this tab’s title counts new alerts.'},
  mine: {title: 'Mine', state: 'open', onlyMine: true, empty: 'You have no alerts in progress. Take one from New.'},
  team: {title: 'Team', state: 'open', byOwner: true, empty: 'Nobody has an alert in progress.'},
  fraud: {title: 'Fraud', state: 'fraud', empty: 'No alert is marked as fraud.'},
  benign: {title: 'Benign', state: 'benign', empty: 'No alert is marked as benign.'},
};

let folder = null;
let pages = 1;
/** The folder's {alerts, counts, next}, or null while it loads. */
let listing = null;
let readAt = null;
let counts = {};
let stop = () => {};
let panel = null;

export function follow(view) {
  const wanted = view.page === 'inbox' ? view.folder : folder ?? 'new';
  if (wanted !== folder) {
    folder = wanted;
    pages = 1;
    listing = null;
    readAt = null;
    refresh();
  }
  byId('inbox').classList.toggle('chosen', Boolean(view.alert));
  // From another page, the way back leads to the alert that was open.
  if (view.page === 'inbox' || panel) byId('to-inbox').href = view.page === 'inbox' ? '#' : `#folder=${folder}&alert=${panel.id}`;
  open(view.page === 'inbox' ? view.alert : null);
  render();
}

/** Opens the alert that is this many rows on, or the first if the open one has left the folder. */
export function step(rows) {
  if (currentView().page !== 'inbox' || !listing) return;
  const ids = listing.alerts.map(alert => alert.id);
  const place = ids.includes(panel?.id) ? ids.indexOf(panel.id) + rows : 0;
  if (ids[place]) {
    location.assign(linkTo({alert: ids[place]}));
    byId('alerts').querySelectorAll('.row')[place].scrollIntoView({block: 'nearest'});
  }
  if (listing.next && place >= ids.length - 1) showMore();
}

function open(id) {
  if (panel && panel.id === id) return;
  panel?.close();
  panel = id ? new AlertPanel(byId('alert'), id, {onChange: refresh, onNext: takeUpNext}) : null;
  if (!panel) byId('alert').replaceChildren(element('div', {className: 'card blank'}, placeholder('empty', 'No alert is open.')));
}

function takeUpNext() {
  const next = folder === 'new' && listing?.alerts.find(alert => alert.id !== panel.id);
  location.assign(linkTo({folder: 'new', alert: next?.id}));
}

function refresh() {
  stop();
  stop = poll({everyMs: EVERY_MS, evenHidden: true, fetch: () => fetchFolder(FOLDERS[folder]), show, fail});
}

async function fetchFolder({state, onlyMine, byOwner}) {
  const hours = byId('period').value;
  const since = hours ? Math.round(now()) - hours * 3_600_000 : null;
  const alerts = [];
  let page;
  for (let i = 0; i < pages && (!page || page.next); i++) {
    page = await get('/v1/alerts', {state, since, owner: onlyMine ? me() : null, limit: ROWS_A_PAGE, cursor: page?.next});
    alerts.push(...page.alerts);
  }
  return {...page, alerts: byOwner ? d3.sort(alerts, alert => alert.owner ?? '') : alerts};
}

function show(answer) {
  listing = answer;
  readAt = now();
  counts = answer.counts;
  noteNewAlerts(counts.new);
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
  if (!panel && listing?.alerts.length && SIDE_BY_SIDE.matches) {
    history.replaceState(null, '', linkTo({alert: listing.alerts[0].id}));
    follow(currentView());
    return;
  }
  update(byId('folders'), Object.entries(FOLDERS).map(([name, {title, state, onlyMine}]) =>
    element('a', {href: linkTo({folder: name, alert: null}), ariaCurrent: name === folder, className: name},
      title, !onlyMine && counts[state] ? element('b', {title: 'Of any time'}, whole(counts[state])) : '')));
  update(byId('alerts'), listing ? rows(listing) : byId('queue-problem').hidden ? [placeholder('loading', 'Loading…')] : []);
}

function rows({alerts, next}) {
  const {byOwner, empty} = FOLDERS[folder];
  if (alerts.length === 0) return [placeholder('empty', byId('period').value ? 'None of these formed in that time.' : empty)];
  const listed = !byOwner ? alerts.map(row) : d3.groups(alerts, alert => alert.owner).flatMap(([owner, own]) =>
    [element('h3', {}, owner ? person(owner) : 'Nobody', element('span', {className: 'quiet'}, `${next ? 'at least ' : ''}${plural(own.length, 'alert')}`)), ...own.map(row)]);
  return next
    ? [...listed, element('p', {className: 'more quiet'}, `These are the ${whole(alerts.length)} with the highest scores.`, button('Show more', showMore))]
    : listed;
}

function showMore() {
  pages = Math.ceil(listing.alerts.length / ROWS_A_PAGE) + 1;
  refresh();
}

function row({id, members, score, formed, owner, watched}) {
  const ageMs = now() - formed;
  return element('a', {href: linkTo({alert: id}), className: 'row', ariaCurrent: id === panel?.id},
    element('span', {className: 'score', title: 'Score: higher is more surprising', style: `--heat: ${heat(score)}`}, whole(score)),
    element('strong', {}, `Ring of ${members.length}`, watched.length ? element('span', {className: 'badge watch'}, 'Watched') : ''),
    element('time', {title: dateTime(formed)}, ageMs < 120_000 ? 'just now' : `${age(ageMs)} ago`),
    element('span', {className: 'numbers'}, `${phone(members[0])} and ${members.length - 1} more`),
    owner && !FOLDERS[folder].byOwner ? person(owner) : '');
}

const heat = d3.scaleLog([3, 150], [0, 1]).clamp(true);

byId('period').onchange = () => {
  listing = null;
  readAt = null;
  refresh();
  render();
};
