/** An alert's notes and its changes of state and owner, oldest first, as {author, stamp, text, isNote}. */
export function diary({notes, history}) {
  // Taking an alert changes both its owner and its state, and reads better as one line.
  const events = d3.flatGroup(history, event => event.stamp, event => event.author)
    .map(([stamp, author, own]) => ({author, stamp, text: own.map(event => event.text).join('. '), isNote: false}));
  return d3.sort([...notes.map(note => ({...note, isNote: true})), ...events], entry => entry.stamp);
}
