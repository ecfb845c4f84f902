// The note that is being written on an alert, from its draft until the node has it, exactly once.

import {send} from './api.js';
import {readDraft, tooLong, writeDraft} from './drafts.js';
import {me} from './session.js';

const MAX_NOTE_LENGTH = 2_000;

export const newEditId = () => crypto.getRandomValues(new Uint32Array(4)).join('-');

export const draftOf = id => `note on alert ${id}`;

export const typedNote = id => readDraft(draftOf(id)).trim();

/** Empty if the text fits into a note. */
export const excessOf = text => tooLong(text, MAX_NOTE_LENGTH);

/** It is kept as a draft is, so that it outlasts a reload, and signing out deletes it. */
const unconfirmedOf = id => `unconfirmed note on alert ${id}`;

/** The {editId, text} that was sent without a reply, and the number of notes {before} it. */
const unconfirmed = id => JSON.parse(readDraft(unconfirmedOf(id)) || null);

/**
 * Returns the alert with the note. The node knows an edit by its id and its whole content. So words that were sent
 * without a reply are sent again just as they were, and what has been typed after them is a note of its own.
 */
export async function saveNote({id, notes}, note) {
  const earlier = unconfirmed(id);
  const sent = earlier && note.startsWith(earlier.text) ? earlier : {editId: newEditId(), text: note, before: notes.length};
  writeDraft(unconfirmedOf(id), JSON.stringify(sent));
  const alert = await send('PATCH', `/v1/alerts/${id}`, {note: sent.text, edit_id: sent.editId});
  confirm(id, sent);
  const rest = note.slice(sent.text.length).trim();
  return rest ? saveNote(alert, rest) : alert;
}

/** A note whose reply was lost leaves the box once the alert shows it. Returns whether that has just happened. */
export function noticeSavedNote({id, notes}) {
  const sent = unconfirmed(id);
  const isSaved = Boolean(sent) && notes.slice(sent.before).some(({author, text}) => author === me() && text === sent.text);
  if (isSaved) confirm(id, sent);
  return isSaved;
}

/** What has been typed since the note was sent stays. */
function confirm(id, {editId, text}) {
  if (unconfirmed(id)?.editId !== editId) return;
  writeDraft(unconfirmedOf(id), '');
  const draft = readDraft(draftOf(id)).trimStart();
  if (draft.startsWith(text)) writeDraft(draftOf(id), draft.slice(text.length).trimStart());
}
