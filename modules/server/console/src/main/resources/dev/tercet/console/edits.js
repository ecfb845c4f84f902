// Changes to alerts, one at a time or many together.
/* global d3 */

import {get, send} from './api.js';
import {button, element} from './dom.js';
import {me} from './session.js';
import {explainChange} from './words.js';

const MAX_OWNER_LENGTH = 200;

const colleagues = new Set();

export const isVerdict = state => state === 'fraud' || state === 'benign';

export const noteColleagues = names => names.filter(Boolean).forEach(name => colleagues.add(name));

/**
 * An edit's id stays the same until one is confirmed, even through a reload. The node knows an edit by its id and its
 * content together, so one that is sent again is made only once.
 */
export async function sendOnce(id, body) {
  const key = `edit of ${id}`;
  if (!sessionStorage.getItem(key)) sessionStorage.setItem(key, crypto.getRandomValues(new Uint32Array(4)).join('-'));
  const alert = await send('PATCH', `/v1/alerts/${id}`, {...body, edit_id: sessionStorage.getItem(key)});
  sessionStorage.removeItem(key);
  return alert;
}

/** Changes an alert that was chosen in the list, if it is still as it was then. Returns why it was not changed, or null. */
export async function changeListed({id, members, state, owner}, change) {
  try {
    const body = {...change, if_owner: owner ?? '', if_state: state};
    if (isVerdict(change.state)) {
      if (owner && owner !== me()) return `It belongs to ${owner}.`;
      const present = await get(`/v1/alerts/${id}`);
      if (String(present.members) !== String(members)) return 'Its members have changed.';
      body.if_edges = present.edges.length;
    }
    await sendOnce(id, body);
    return null;
  } catch (problem) {
    return explainChange(problem);
  }
}

/** Asks who is to have these alerts, and returns the change, or null. */
export function askForColleague(what) {
  const name = element('input', {id: 'colleague', required: true, maxLength: MAX_OWNER_LENGTH, pattern: '.*\\S.*', autocomplete: 'off'});
  name.setAttribute('list', 'colleagues');
  const dialog = element('dialog', {className: 'card'}, element('form', {onsubmit: event => (event.preventDefault(), dialog.close('yes'))},
    element('label', {}, `Give ${what} to a colleague, by the name that they sign in with.`, name),
    element('datalist', {id: 'colleagues'}, ...d3.sort(colleagues).map(value => element('option', {value}))),
    element('div', {className: 'actions'}, button('Cancel', () => dialog.close()), element('button', {className: 'primary'}, 'Give'))));
  document.body.append(dialog);
  dialog.showModal();
  return new Promise(resolve => {
    dialog.onclose = () => {
      dialog.remove();
      resolve(dialog.returnValue === 'yes' ? {state: 'open', owner: name.value.trim()} : null);
    };
  });
}
