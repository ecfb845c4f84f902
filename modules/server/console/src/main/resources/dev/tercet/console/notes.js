// The note that is being written on an alert, from its draft until the node has it, exactly once.

import {send} from './api.js';
import {readDraft, tooLong, writeDraft} from './drafts.js';
import {me, storage} from './session.js';

const MAX_NOTE_LENGTH = 2_000;

export const newEditId = () => crypto.getRandomValues(new Uint32Array(4)).join('-');

export const draftOf = id => `note on alert ${id}`;

export const typedNote = id => readDraft(draftOf(id)).trim();

/** Empty if the text fits into a note. */
export const excessOf = text => tooLong(text, MAX_NOTE_LENGTH);

const keyOf = id => `unconfirmed ${me()} ${id}`;

const unconfirmed = id => JSON.parse(storage().getItem(keyOf(id)));

/**
 * Returns the alert with the note. The node knows an edit by its id and its whole content. So a note is always an edit
 * by itself, and keeps its id until it is confirmed, whatever else is done to the alert meanwhile.
 */
export async function saveNote({id, notes}, note) {
  const {editId = newEditId(), before = notes.length} = unconfirmed(id) ?? {};
  storage().setItem(keyOf(id), JSON.stringify({editId, before, length: note.length}));
  const alert = await send('PATCH', `/v1/alerts/${id}`, {note, edit_id: editId});
  confirm(id, note);
  return alert;
}

/** A note whose reply was lost leaves the box once the alert shows it. */
export function noticeSavedNote({id, notes}) {
  const sent = unconfirmed(id);
  const saved = sent && notes.slice(sent.before).find(({author, text}) => author === me() && text.length === sent.length);
  if (saved) confirm(id, saved.text);
}

/** What has been typed since the note was sent stays. */
function confirm(id, note) {
  if (!unconfirmed(id)) return;
  storage().removeItem(keyOf(id));
  const draft = readDraft(draftOf(id)).trimStart();
  if (draft.startsWith(note)) writeDraft(draftOf(id), draft.slice(note.length).trimStart());
}
