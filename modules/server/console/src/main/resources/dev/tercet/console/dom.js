export const byId = id => document.getElementById(id);

/** Strings among the children become text, never markup. */
export function element(tag, properties = {}, ...children) {
  const made = Object.assign(document.createElement(tag), properties);
  made.append(...children);
  return made;
}

/** What stands in for content: `kind` is loading, empty or problem. */
export const placeholder = (kind, text) => element('p', {className: `placeholder ${kind}`}, text);
