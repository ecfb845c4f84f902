/** An alert's notes and its changes of state and owner, oldest first, as {author, stamp, text, isNote}. */
export function diary({notes, history}) {
  // Taking an alert or handing it back also changes its state, which goes without saying.
  const events = d3.flatGroup(history, event => event.stamp, event => event.author).map(([stamp, author, own]) => {
    const texts = own.map(event => event.text).filter(text => own.length === 1 || !/ (open|new)$/.test(text));
    return {author, stamp, text: texts.join('. '), isNote: false};
  });
  return d3.sort([...notes.map(note => ({...note, isNote: true})), ...events], entry => entry.stamp);
}
