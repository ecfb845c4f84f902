// The page for the graph as it is now: totals, rings, surges, and any number.
/* global d3 */

import {ask} from './api.js';
import {detailWatermark, showGroup, showNothing, showRing, showSubscriber} from './detail.js';
import {byId, copyLink, element} from './dom.js';
import {refuse} from './numbers.js';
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

/** By name, the {question, stop} of what is being polled. */
const polls = new Map();
/** The view that was followed last, while this page is open. */
let followed = null;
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
  pollAnswers(view);
  const changed = ['number', 'ring', 'group', 'at', 'window', 'prefix', 'hubs'].filter(name => String(view[name]) !== String(followed?.[name]));
  followed = view;
  // The panel does not depend on these, and would lose its day and its view.
  if (changed.length && changed.every(name => ['window', 'prefix', 'hubs'].includes(name))) return;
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
  polls.forEach(each => each.stop());
  polls.clear();
  followed = null;
  leadingRing = null;
}

function pollAnswers({at, window, prefix, hubs}) {
  const ranking = (path, more) => async () => {
    const question = {at: at ?? await roundWatermark(), ...more};
    const askAgain = limit => ask(path, {...question, limit});
    return {...await askAgain(RANKED + 1), askAgain};
  };
  const isByDays = window > LONGEST_SHORT_S;
  const surges = async () => {
    const answer = await ranking('/v1/surges', {window_s: window, max_contacts: hubs ? null : HUB_CONTACTS, prefix})();
    return {...answer, older: isByDays ? await olderOfLeader(answer) : 0};
  };
  const ringsWindow = Math.min(window, LONGEST_SHORT_S);
  const keep = (name, question, start) => {
    if (polls.get(name)?.question === String(question)) return;
    polls.get(name)?.stop();
    polls.set(name, {question: String(question), stop: poll({...start(), once: at !== null})});
  };
  keep('rates', [at], () => ({everyMs: RATES_EVERY_MS, fetch: () => ask('/v1/history', {window_s: 300, points: 61, at}), show: showRates, fail: showRatesProblem}));
  keep('surges', [at, window, prefix, hubs], () => {
    surgeTable.loading();
    return {everyMs: isByDays ? DAYS_EVERY_MS : RANKINGS_EVERY_MS, fetch: surges, show: showSurges, fail: problem => surgeTable.failToRefresh(problem)};
  });
  keep('rings', [at, ringsWindow], () => {
    leadingRing = null;
    ringTable.loading();
    return {everyMs: RANKINGS_EVERY_MS, fetch: ranking('/v1/rings', {window_s: ringsWindow}), show: showRingsAndLeader, fail: problem => ringTable.failToRefresh(problem)};
  });
}

/** How many of the first number's triangles arrived in the window without having begun in it. That shows loaded history. */
async function olderOfLeader({subscribers: [leader], since, watermark}) {
  if (!leader) return 0;
  return ask(`/v1/subscribers/${leader.subscriber}/days`, {days: d3.utcDay.count(since, watermark) + 2, at: watermark})
    .then(({days}) => Math.max(0, leader.closed - (days.at(-1).triangles - days[0].triangles)), () => 0);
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

function showControls({at, prefix, hubs, window: chosen}) {
  byId('hubs').checked = Boolean(hubs);
  byId('prefix').setCustomValidity('');
  byId('prefix').value = prefix ? `+${prefix}` : '';
  byId('windows').replaceChildren(...WINDOWS_S.map(seconds =>
    element('a', {
      href: linkTo({window: seconds}),
      ariaCurrent: seconds === chosen,
      title: seconds > LONGEST_SHORT_S ? `Since the midnight (UTC) before ${span(seconds)} ago` : '',
      // The group's slider changes the address unheard.
      onpointerdown: ({target}) => (target.href = linkTo({window: seconds})),
    }, span(seconds))));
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
byId('prefix').onchange = ({target}) => {
  const digits = target.value.replace(/[\s()-]/g, '').replace(/^(\+|00)(?=.)/, '');
  if (/^([1-9]\d{0,14})?$/.test(digits)) location.assign(linkTo({prefix: digits || null}));
  else refuse(target, 'Give the first digits of a number, beginning with its country code, as in +47.');
};
byId('hubs').onchange = ({target}) => location.assign(linkTo({hubs: target.checked ? 1 : null}));
