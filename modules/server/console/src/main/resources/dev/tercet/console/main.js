// Signs in, keeps the header current, and opens the page that the address names.

import {ask, seekQuorum, status} from './api.js';
import {ignoreRepeatedClicks} from './clicks.js';
import {arrive, hasReturned, offerCompanySignIn} from './company.js';
import {agree, byId} from './dom.js';
import {draftNames, writeDraft} from './drafts.js';
import * as explore from './explore.js';
import {noteStatus, noteStatusProblem} from './freshness.js';
import {showUnknownHealth} from './health.js';
import * as inbox from './inbox.js';
import {obeyKeys} from './keys.js';
import {followLists} from './lists.js';
import {readNumbers} from './numbers.js';
import {showOperations} from './operations.js';
import {person} from './parts.js';
import {poll} from './poll.js';
import {keepToken, me, signOut, token, whySignedOut} from './session.js';
import {showCount, showCountProblem} from './totals.js';
import {currentView, linkToAlert, linkToGroup, linkToNumber, takeToken} from './view.js';
import * as watch from './watch.js';
import {instant} from './words.js';

const COUNT_EVERY_MS = 1_000;
const QUORUM_EVERY_MS = 5_000;

/** The count that is being polled: {at, stop}. */
let counting = null;

function start() {
  byId('sign-in').hidden = true;
  byId('console').hidden = false;
  byId('me').replaceChildren(person(me()));
  // Status goes on in a hidden tab, whose title tells of a frozen T.
  poll({everyMs: COUNT_EVERY_MS, evenHidden: true, fetch: status, show: showStatus, fail: showStatusProblem});
  poll({everyMs: QUORUM_EVERY_MS, fetch: seekQuorum});
  followLists();
  addEventListener('hashchange', follow);
  follow();
}

function showStatus(answer) {
  noteStatus(answer);
  showOperations(answer);
}

function showStatusProblem(problem) {
  noteStatusProblem(problem);
  showUnknownHealth();
}

function follow() {
  const view = currentView();
  for (const link of byId('pages').children) {
    link.ariaCurrent = link.dataset.page === view.page;
    byId(link.dataset.page).hidden = link.dataset.page !== view.page;
  }
  byId('number').value = view.number ?? view.group?.join(', ') ?? '';
  byId('pinned').hidden = !view.at;
  byId('pinned').querySelector('strong').textContent = view.at ? `Held at ${instant(view.at)}` : '';
  if (counting?.at !== view.at) pollCount(view.at);
  inbox.follow(view);
  explore.follow(view);
  watch.follow(view);
}

function pollCount(at) {
  counting?.stop();
  showCount(null);
  const fetch = () => ask('/v1/count', {at});
  counting = {at, stop: poll({everyMs: COUNT_EVERY_MS, once: at !== null, fetch, show: showCount, fail: showCountProblem})};
}

/** Returns whether the address carried a token. */
function adoptToken() {
  const given = takeToken();
  if (given) keepToken(given);
  return Boolean(given);
}

byId('search').onsubmit = async event => {
  event.preventDefault();
  const alert = byId('number').value.trim().match(/^#(\d+)$/)?.[1];
  if (alert) location.assign(linkToAlert(alert));
  const numbers = !alert && await readNumbers(byId('number'));
  if (!numbers) return;
  const link = numbers.length > 1 ? linkToGroup(numbers) : linkToNumber(numbers[0]);
  if (link === location.href) follow();
  else location.assign(link);
};
byId('sign-out').onclick = async () => {
  const unsaved = draftNames();
  if (unsaved.length && !await agree(`Signing out deletes what you have typed and not saved: ${unsaved.join(', ')}.`,
    {yes: 'Sign out', no: 'Stay'})) return;
  unsaved.forEach(name => writeDraft(name, ''));
  signOut();
};
byId('sign-in').onsubmit = event => {
  event.preventDefault();
  const pasted = byId('token').value.trim();
  // A browser would refuse to send other characters, which looks just like a node that does not answer.
  if (/[^!-~]/.test(pasted)) {
    byId('sign-in-problem').textContent = 'That is not a whole token, since it has a space or a character such as “…”. Copy it again.';
  } else {
    keepToken(pasted, {onDevice: byId('remember').checked});
    start();
  }
};
obeyKeys(event => (event.key === '/' ? () => byId('number').select() : inbox.actionOf(event)));
addEventListener('hashchange', () => adoptToken() && location.reload());

ignoreRepeatedClicks();
if (hasReturned()) await arrive();
adoptToken();
if (token()) {
  start();
} else {
  byId('sign-in').hidden = false;
  byId('sign-in-problem').textContent = whySignedOut();
  offerCompanySignIn();
}
