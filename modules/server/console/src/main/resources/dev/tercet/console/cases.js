// Opens a case about some numbers, once, whatever becomes of the reply or the page.

import {MAX_LIMIT, get, send} from './api.js';
import {agree, button, element, toast} from './dom.js';
import {readDraft, writeDraft} from './drafts.js';
import {isVerdict} from './edits.js';
import {newEditId} from './notes.js';
import {stateBadge} from './parts.js';
import {linkToAlert} from './view.js';
import {explainChange, isInDoubt, minute, plural} from './words.js';

const MAX_MEMBERS = 100;

const inOrder = members => String(members.toSorted((a, b) => a - b));

/** Those with just these members. There are none to show if they cannot be read, and the key then does the job alone. */
const casesAbout = members => get('/v1/alerts', {number: members[0], limit: MAX_LIMIT})
  .then(({alerts}) => alerts.filter(alert => !alert.score && inOrder(alert.members) === inOrder(members)), () => []);

/** Fills itself in. */
export function existingCases(members) {
  const box = element('div', {className: 'cases quiet', hidden: true});
  casesAbout(members).then(cases => {
    box.hidden = !cases.length;
    box.append(`These numbers are in ${plural(cases.length, 'case')}:`, ...cases.map(({id, state, formed, owner}) =>
      element('a', {href: linkToAlert(id)}, stateBadge(state), `#${id}, ${minute(formed)}${owner ? `, ${owner}` : ''}`)));
  });
  return box;
}

export function caseButton(members) {
  const isTooLarge = members.length > MAX_MEMBERS;
  return button('Open a case', () => open(members), {id: 'open-case', disabled: isTooLarge, title: isTooLarge ? `A case has up to ${MAX_MEMBERS} members` : ''});
}

/** The key is kept as a draft is, until a reply has come. A page from another node lacks it, but finds the case itself. */
async function open(members) {
  if (!await agree(`Open a case about ${plural(members.length, 'number')}? It will be yours, and your colleagues will see it.`,
    {yes: 'Open it', no: 'Not now'})) return;
  const unconfirmed = `unconfirmed case about ${inOrder(members)}`;
  const earlier = readDraft(unconfirmed);
  const existing = (await casesAbout(members)).find(alert => !isVerdict(alert.state));
  if (existing) {
    writeDraft(unconfirmed, '');
    toast(`Case ${existing.id} is open about just these numbers, so no other was opened.`);
    location.assign(linkToAlert(existing.id, existing.state === 'open' ? 'team' : 'new'));
    return;
  }
  const key = readDraft(unconfirmed) || newEditId();
  writeDraft(unconfirmed, key);
  try {
    const {id} = await send('POST', '/v1/alerts', {members, edit_id: key});
    writeDraft(unconfirmed, '');
    location.assign(linkToAlert(id, 'mine'));
  } catch (problem) {
    if (!earlier && !isInDoubt(problem)) writeDraft(unconfirmed, '');
    toast(explainChange(problem), 'problem');
  }
}
