/** An alert's notes and its changes of state and owner, oldest first, as {author, stamp, text, isNote}. */
export function diary({notes, history}) {
  // Taking an alert or handing it back also changes its state, which goes without saying unless it undoes a verdict.
  let isClosed = false;
  const events = d3.flatGroup(history, event => event.stamp, event => event.author).map(([stamp, author, own]) => {
    const all = own.map(event => event.text);
    const texts = all.filter(text => isClosed || own.length === 1 || !/^Marked as (open|new)$/.test(text));
    const marking = all.findLast(text => /^(Marked as|Reopened)/.test(text));
    if (marking) isClosed = /^Marked as (fraud|benign)$/.test(marking);
    return {author, stamp, text: texts.join('. '), isNote: false};
  });
  return d3.sort([...notes.map(note => ({...note, isNote: true})), ...events], entry => entry.stamp);
}
