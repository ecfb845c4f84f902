// What an analyst has typed and not yet saved. It outlasts a reload and the token's expiry, and only its author sees it.

import {toast} from './dom.js';
import {me, storage} from './session.js';
import {whole} from './words.js';

const STORES = [sessionStorage, localStorage];

const prefix = () => `draft ${me()} `;

const fieldOf = name => document.querySelector(`[data-draft="${CSS.escape(name)}"]`);

/** The field comes first, since the browser may have had no room for its text. */
export const readDraft = name => fieldOf(name)?.value ?? STORES.map(store => store.getItem(prefix() + name)).find(Boolean) ?? '';

export function writeDraft(name, text) {
  STORES.forEach(store => store.removeItem(prefix() + name));
  try {
    if (text) storage().setItem(prefix() + name, text);
  } catch {
    toast('The browser has no room for this text, so a reload would lose it.', 'problem');
  }
  showDraft(name, text);
}

function showDraft(name, text) {
  const field = fieldOf(name);
  if (field && field.value !== text) field.value = text;
}

/** Fills the field with its draft, and keeps what is typed into it. */
export function keepDraft(field, name) {
  field.dataset.draft = name;
  field.value = readDraft(name);
  field.addEventListener('input', () => writeDraft(name, field.value));
}

/** What has been typed since the text was sent stays. */
export function dropDraftIfSaved(name, saved) {
  if (readDraft(name).trim() === saved) writeDraft(name, '');
}

export const draftNames = () => STORES.flatMap(store => Object.keys(store))
  .filter(key => key.startsWith(prefix())).map(key => key.slice(prefix().length));

/** Empty if the text fits. A field's own `maxLength` would cut a paste short without a word. */
export const tooLong = (text, most) => (text.length > most
  ? `This has ${whole(text.length)} characters, and at most ${whole(most)} fit. Nothing is saved until you shorten it.`
  : '');

// Otherwise a tab that shows an older text would write it over the newer one.
addEventListener('storage', ({key, newValue}) => key?.startsWith(prefix()) && showDraft(key.slice(prefix().length), newValue ?? ''));
