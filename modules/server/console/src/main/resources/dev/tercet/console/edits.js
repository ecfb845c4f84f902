// Changes to alerts, one at a time or many together.
/* global d3 */

import {get, send} from './api.js';
import {button, element} from './dom.js';
import {excessOf, newEditId, saveNote, typedNote} from './notes.js';
import {isMe} from './session.js';
import {explain, explainChange, isInDoubt} from './words.js';

const MAX_OWNER_LENGTH = 200;

const colleagues = new Set();

export const isVerdict = state => state === 'fraud' || state === 'benign';

/** What a key would do to `what`, in words. */
export const deed = (action, what) => ({take: `take ${what}`, give: `give ${what} to a colleague`})[action] ?? `mark ${what} as ${action}`;

export const noteColleagues = names => names.filter(Boolean).forEach(name => colleagues.add(name));

export const isColleagues = ({owner}) => Boolean(owner) && !isMe(owner);

/**
 * Succeeds only if the alert is still as it was seen, so that nobody overrules a colleague or judges new members
 * unawares. A typed note follows a change that takes the alert off its author's hands, since it is usually the reason.
 * Without a change, only the note is saved. Returns the {alert} if it has changed. If there was a {problem}, it is given
 * in words, and {isInDoubt} says whether that step may have been saved after all.
 */
export async function edit(seen, change) {
  const {id, owner, state, edges, members} = seen;
  const note = !change || isVerdict(change.state) || !isMe(change.owner) ? typedNote(id) : '';
  if (excessOf(note)) return {problem: `Alert ${id}, its note: ${excessOf(note)}`};
  let alert = null;
  try {
    if (change) {
      const conditions = {if_owner: owner ?? '', if_state: state, ...(isVerdict(change.state) && {if_edges: edges.length, if_members: members.join()})};
      alert = await send('PATCH', `/v1/alerts/${id}`, {...change, ...conditions, edit_id: newEditId()});
    }
    return {alert: note ? await saveNote(alert ?? seen, note) : alert};
  } catch (problem) {
    const words = `Alert ${id}${alert ? ' is changed. As for its note' : ''}: ${explainChange(problem)}${note ? ' The note is still in its box.' : ''}`;
    return {alert, problem: words, isInDoubt: isInDoubt(problem)};
  }
}

/** Changes an alert that was chosen in the list, if it is still as it was then. Returns the same as `edit`. */
export async function changeListed(listed, change) {
  const {id, state, owner} = listed;
  const refusal = why => ({problem: `Alert ${id}: ${why}`});
  if (isVerdict(state)) return refusal(`It is closed as ${state}. Open it and press Reopen to change that.`);
  if (!isVerdict(change.state)) return edit(listed, change);
  if (isColleagues(listed)) return refusal(`It belongs to ${owner}.`);
  try {
    const present = await get(`/v1/alerts/${id}`);
    return present.part_of ? refusal(`It has become a part of alert ${present.part_of}.`) : await edit({...listed, edges: present.edges}, change);
  } catch (problem) {
    return refusal(explain(problem));
  }
}

/** Asks who is to have these alerts, and returns the change, or null. */
export function askForColleague(what) {
  const name = element('input', {id: 'colleague', required: true, maxLength: MAX_OWNER_LENGTH, pattern: '.*\\S.*', autocomplete: 'off'});
  name.setAttribute('list', 'colleagues');
  const doubt = element('p', {className: 'problem'});
  name.oninput = () => {
    const isKnown = [...colleagues].some(known => known.toLowerCase().startsWith(name.value.trim().toLowerCase()));
    doubt.textContent = isKnown ? '' : 'This page has not seen that name, so check its spelling.';
  };
  const dialog = element('dialog', {className: 'card'}, element('form', {onsubmit: event => (event.preventDefault(), dialog.close('yes'))},
    element('label', {}, `Give ${what} to a colleague, by the name that they sign in with.`, name), doubt,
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
