import {ask, hasToken, keepToken, seekQuorum, signOut, status, whySignedOut} from './api.js';
import {detailWatermark, showNothing, showRing, showSubscriber} from './detail.js';
import {byId, element} from './dom.js';
import {showNetwork} from './network.js';
import {poll} from './poll.js';
import {ringTable, showRings, showSurges, surgeTable} from './rankings.js';
import * as totals from './totals.js';
import {WINDOWS_S, currentView, isNumber, linkTo, linkToNumber, takeToken} from './view.js';
import {instant, span} from './words.js';

const COUNT_EVERY_MS = 1_000;
const RATES_EVERY_MS = 2_500;
/** Surges and rings cost the cluster far more than a count. */
const RANKINGS_EVERY_MS = 5_000;
const RANKED = 50;
const COPIED_FOR_MS = 2_000;

let stops = [];
/** The window and watermark that are being polled. */
let polled = null;
/** While nothing is chosen, the first ring of the table is drawn. */
let leadingRing = null;
let drawnRing = null;

function start() {
  byId('sign-in').hidden = true;
  byId('console').hidden = false;
  // Status goes on in a hidden tab, whose title tells of a frozen T.
  poll({everyMs: COUNT_EVERY_MS, evenHidden: true, fetch: status, show: showStatus, fail: totals.noteStatusProblem});
  poll({everyMs: RANKINGS_EVERY_MS, fetch: seekQuorum});
  addEventListener('hashchange', follow);
  follow();
}

function showStatus(answer) {
  totals.noteStatus(answer);
  showNetwork(answer);
}

function follow() {
  adoptToken();
  const view = currentView();
  showControls(view);
  if (polled?.at !== view.at || polled.window !== view.window) pollAnswers(view);
  drawnRing = null;
  if (view.number) showSubscriber(view.number);
  else if (view.ring) showRing(view.ring);
  else if (leadingRing) drawLeadingRing();
  else showNothing();
}

function pollAnswers(view) {
  const {at} = view;
  const once = at !== null;
  const ranking = path => async () => ask(path, {window_s: view.window, limit: RANKED, at: at ?? await roundWatermark()});
  stops.forEach(stop => stop());
  if (polled?.at !== at) totals.showCount(null);
  polled = view;
  leadingRing = null;
  ringTable.loading();
  surgeTable.loading();
  stops = [
    {everyMs: COUNT_EVERY_MS, fetch: () => ask('/v1/count', {at}), show: totals.showCount, fail: totals.showCountProblem},
    {everyMs: RATES_EVERY_MS, fetch: () => ask('/v1/history', {window_s: 300, points: 61, at}), show: totals.showRates},
    {everyMs: RANKINGS_EVERY_MS, fetch: ranking('/v1/surges'), show: showSurges, fail: problem => surgeTable.failToRefresh(problem)},
    {everyMs: RANKINGS_EVERY_MS, fetch: ranking('/v1/rings'), show: showRingsAndLeader, fail: problem => ringTable.failToRefresh(problem)},
  ].map(question => poll({...question, once}));
}

/** Everybody asks for rankings at the same few stamps, so the cluster works each one out once. */
async function roundWatermark() {
  const {watermark} = await ask('/v1/count');
  return watermark - (watermark % RANKINGS_EVERY_MS);
}

function showRingsAndLeader(answer) {
  showRings(answer);
  leadingRing = answer.rings[0] ?? null;
  const {number, ring} = currentView();
  if (!number && !ring && leadingRing) drawLeadingRing();
}

function drawLeadingRing() {
  if (String(leadingRing.members) !== String(drawnRing?.members) || leadingRing.closed > drawnRing.closed) {
    drawnRing = leadingRing;
    showRing(drawnRing.members);
  }
}

function showControls({at, window: chosen, number}) {
  byId('windows').replaceChildren(...WINDOWS_S.map(seconds =>
    element('a', {href: linkTo({window: seconds}), ariaCurrent: seconds === chosen}, span(seconds))));
  byId('number').value = number ?? '';
  byId('pin').textContent = at ? 'Go live' : 'Pin T';
  byId('pin').classList.toggle('primary', at !== null);
  byId('pinned').hidden = !at;
  byId('pinned').querySelector('strong').textContent = at ? `Pinned to ${instant(at)}` : '';
}

/** What the analyst chose to look at decides the T, so that the link shows the same drawing. */
function pinnedLink() {
  const {at, number, ring} = currentView();
  return linkTo({at: at ?? (number || ring ? detailWatermark() : null) ?? totals.countWatermark()});
}

async function share() {
  const link = pinnedLink();
  try {
    await navigator.clipboard.writeText(link);
    byId('share').textContent = 'Copied';
    setTimeout(() => (byId('share').textContent = 'Copy link'), COPIED_FOR_MS);
  } catch {
    // Browsers keep the clipboard from pages that came over plain HTTP.
    prompt('Copy this link', link);
  }
}

function search(event) {
  event.preventDefault();
  const field = byId('number');
  const digits = field.value.replace(/[\s+().-]/g, '').replace(/^00/, '');
  field.setCustomValidity(isNumber(digits) ? '' : 'Give up to 15 digits, starting with the country code.');
  if (field.reportValidity()) location.assign(linkToNumber(digits));
}

function adoptToken() {
  const token = takeToken();
  if (token) keepToken(token);
}

byId('search').onsubmit = search;
byId('number').oninput = event => event.target.setCustomValidity('');
byId('pin').onclick = () => location.assign(currentView().at ? linkTo({at: null}) : pinnedLink());
byId('share').onclick = share;
byId('sign-out').onclick = () => signOut();
byId('sign-in').onsubmit = event => {
  event.preventDefault();
  keepToken(byId('token').value.trim());
  start();
};
addEventListener('keydown', event => {
  if (event.key === '/' && event.target.tagName !== 'INPUT') {
    event.preventDefault();
    byId('number').select();
  }
});

adoptToken();
if (hasToken()) {
  start();
} else {
  byId('sign-in').hidden = false;
  byId('sign-in-problem').textContent = whySignedOut();
  addEventListener('hashchange', () => hasToken() || location.reload());
}
