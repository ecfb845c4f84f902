// The alerts that have been ticked in the list, and what is done to all of them at once.

import {agree, button, byId, element, toast, update} from './dom.js';
import {askForColleague, changeListed, deed, isColleagues, isVerdict} from './edits.js';
import {propose} from './keys.js';
import {me} from './session.js';
import {plural, whole} from './words.js';

/** By id, each as it was when it was ticked. */
const chosen = new Map();
let progress = null;
let onChange = () => {};

export const isChosen = id => chosen.has(id);
export const anyChosen = () => chosen.size > 0;

/** The listener is told whether alerts were changed, and not only ticked. */
export function whenChosen(listener) {
  onChange = listener;
}

/** Ticks these, or takes their ticks away if all have one. */
export function toggle(alerts) {
  if (progress) return;
  const areAll = alerts.every(alert => chosen.has(alert.id));
  alerts.forEach(alert => (areAll ? chosen.delete(alert.id) : chosen.set(alert.id, alert)));
  show(false);
}

export const chooseNone = () => chosen.size && toggle([...chosen.values()]);

/** A tick lasts only as long as its row, since it would still take the keys. */
export function keepTicksOf(listed) {
  const ids = new Set(listed.map(alert => alert.id));
  const gone = [...chosen.values()].filter(alert => !ids.has(alert.id));
  if (gone.length) toggle(gone);
}

export const untick = id => chosen.has(id) && toggle([chosen.get(id)]);

/** For a key. A verdict on many asks its own question. */
export const proposeForChosen = action => (isVerdict(action)
  ? actOnChosen(action) : propose(deed(action, plural(chosen.size, 'ticked alert')), () => actOnChosen(action)));

/** `action` is take, give, fraud or benign. Those that are not known to be changed stay ticked. */
async function actOnChosen(action) {
  if (progress) return;
  const alerts = [...chosen.values()];
  const change = await changeFor(action, alerts);
  if (!change) return;
  const outcomes = [];
  for (const [done, alert] of alerts.entries()) {
    progress = `Saving ${whole(done + 1)} of ${whole(alerts.length)}…`;
    show(false);
    outcomes.push(await changeListed(alert, change));
    if (outcomes.at(-1).alert) chosen.delete(alert.id);
  }
  progress = null;
  report(outcomes);
  show(true);
}

function report(outcomes) {
  const changed = outcomes.filter(({alert}) => alert).length;
  const doubtful = outcomes.filter(({alert, isInDoubt}) => !alert && isInDoubt).length;
  const refused = outcomes.length - changed - doubtful;
  const problem = outcomes.find(outcome => outcome.problem)?.problem;
  toast([
    (changed || !doubtful) && `${plural(changed, 'alert')} changed.`,
    doubtful && `${plural(doubtful, 'alert')} may or may not have changed.`,
    refused && `${whole(refused)} did not.`,
    problem,
  ].filter(Boolean).join(' '), problem ? 'problem' : '');
}

async function changeFor(action, alerts) {
  const what = plural(alerts.length, 'alert');
  const owners = new Set(alerts.filter(alert => isColleagues(alert) && !isVerdict(alert.state)).map(alert => alert.owner));
  if (owners.size && !isVerdict(action)
    && !await agree(`This takes alerts away from ${[...owners].join(', ')}.`, {yes: 'Go on', no: 'Cancel'})) return null;
  if (action === 'give') return askForColleague(what);
  if (action === 'take') return {state: 'open', owner: me()};
  return await agree(`Mark ${what} as ${action}?`, {yes: `Mark as ${action}`, no: 'Cancel'}) ? {state: action, owner: me()} : null;
}

function show(wereChanged) {
  byId('chosen').hidden = chosen.size === 0;
  const actions = Object.entries({take: 'Take', give: 'Give…', fraud: 'Fraud', benign: 'Benign'})
    .map(([action, label]) => button(label, () => actOnChosen(action), {className: action}));
  update(byId('chosen'), [element('strong', {}, progress ?? `${whole(chosen.size)} ticked`),
    ...(progress ? [] : [...actions, button('✕', chooseNone, {ariaLabel: 'Tick none'})])]);
  onChange(wereChanged);
}

addEventListener('beforeunload', event => progress && event.preventDefault());
