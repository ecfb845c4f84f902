// The page for the graph as it is now: totals, rings, surges, and any number.

import {ask} from './api.js';
import {detailWatermark, showGroup, showNothing, showRing, showSubscriber} from './detail.js';
import {byId, copyLink, element} from './dom.js';
import {poll} from './poll.js';
import {RANKED, ringTable, showRings, showSurges, surgeTable} from './rankings.js';
import {countWatermark, showRates, showRatesProblem} from './totals.js';
import {LONGEST_SHORT_S, WINDOWS_S, currentView, linkTo} from './view.js';
import {span} from './words.js';

const RATES_EVERY_MS = 2_500;
/** Surges and rings cost the cluster far more than a count, so only this page asks for them. */
const RANKINGS_EVERY_MS = 5_000;
const DAYS_EVERY_MS = 30_000;
const HUB_CONTACTS = 1_000;

let stops = [];
/** The window and watermark that are being polled. */
let polled = null;
/** While nothing is chosen, the first ring of the table is drawn. */
let leadingRing = null;
let drawnRing = null;

export function follow(view) {
  if (view.page !== 'explore') {
    stop();
    showNothing();
    return;
  }
  showControls(view);
  if (polled?.at !== view.at || polled.window !== view.window || polled.prefix !== view.prefix) pollAnswers(view);
  drawnRing = null;
  byId('explore').classList.toggle('chosen', Boolean(view.number || view.ring || view.group));
  byId('explore').scrollTo(0, 0);
  if (view.number) showSubscriber(view.number);
  else if (view.group) showGroup(view.group);
  else if (view.ring) showRing(view.ring);
  else if (leadingRing) drawLeadingRing();
  else showNothing();
}

function stop() {
  stops.forEach(each => each());
  polled = null;
  leadingRing = null;
}

function pollAnswers(view) {
  const {at} = view;
  const ranking = (path, more) => async () => {
    const question = {window_s: view.window, at: at ?? await roundWatermark(), ...more};
    const askAgain = limit => ask(path, {...question, limit});
    return {...await askAgain(RANKED + 1), askAgain};
  };
  const surges = ranking('/v1/surges', {max_contacts: byId('hubs').checked ? null : HUB_CONTACTS, prefix: view.prefix});
  const rings = ranking('/v1/rings', {window_s: Math.min(view.window, LONGEST_SHORT_S)});
  stop();
  polled = view;
  ringTable.loading();
  surgeTable.loading();
  stops = [
    {everyMs: RATES_EVERY_MS, fetch: () => ask('/v1/history', {window_s: 300, points: 61, at}), show: showRates, fail: showRatesProblem},
    {everyMs: view.window > LONGEST_SHORT_S ? DAYS_EVERY_MS : RANKINGS_EVERY_MS, fetch: surges, show: showSurges, fail: problem => surgeTable.failToRefresh(problem)},
    {everyMs: RANKINGS_EVERY_MS, fetch: rings, show: showRingsAndLeader, fail: problem => ringTable.failToRefresh(problem)},
  ].map(question => poll({...question, once: at !== null}));
}

/** Everybody asks for rankings at the same few stamps, so the cluster works each one out once. */
async function roundWatermark() {
  const {watermark} = await ask('/v1/count');
  return watermark - (watermark % RANKINGS_EVERY_MS);
}

function showRingsAndLeader(answer) {
  showRings(answer);
  leadingRing = answer.rings[0] ?? null;
  const {number, ring, group} = currentView();
  if (!number && !ring && !group && leadingRing) drawLeadingRing();
}

function drawLeadingRing() {
  if (String(leadingRing.members) !== String(drawnRing?.members) || leadingRing.closed > drawnRing.closed) {
    drawnRing = leadingRing;
    showRing(drawnRing.members);
  }
}

function showControls({at, prefix, window: chosen}) {
  byId('prefix').value = prefix ? `+${prefix}` : '';
  byId('windows').replaceChildren(...WINDOWS_S.map(seconds =>
    element('a', {href: linkTo({window: seconds}), ariaCurrent: seconds === chosen}, span(seconds))));
  byId('pin').textContent = at ? 'Go live' : 'Hold';
  byId('pin').classList.toggle('primary', at !== null);
}

/** What the analyst chose to look at decides the T, so that the link shows the same drawing. */
function pinnedLink() {
  const {at, number, ring, group} = currentView();
  return linkTo({at: at ?? (number || ring || group ? detailWatermark() : null) ?? countWatermark()});
}

byId('pin').onclick = () => location.assign(currentView().at ? linkTo({at: null}) : pinnedLink());
byId('share').onclick = () => copyLink(pinnedLink());
byId('prefix').onchange = () => location.assign(linkTo({prefix: byId('prefix').value.replace(/^00|\D/g, '') || null}));
byId('hubs').onchange = () => pollAnswers(currentView());
