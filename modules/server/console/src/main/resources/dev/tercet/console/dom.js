export const byId = id => document.getElementById(id);

/** Strings among the children become text, never markup. */
export function element(tag, properties = {}, ...children) {
  const made = Object.assign(document.createElement(tag), properties);
  made.append(...children);
  return made;
}

/** What stands in for content: `kind` is loading, empty or problem. */
export const placeholder = (kind, text) => element('p', {className: `placeholder ${kind}`}, text);

export const button = (label, onclick, properties = {}) => element('button', {type: 'button', onclick, ...properties}, label);

export const heading = (title, ...rest) => element('div', {className: 'head'}, element('h2', {}, title), ...rest);

/**
 * Makes the parent's children look like these, changing as little as it can. Replacing them would take away the
 * reader's focus and selection, and lose a click that the refresh falls in the middle of.
 */
export function update(parent, children) {
  children.forEach((child, i) => (parent.childNodes[i] ? imitate(parent.childNodes[i], child) : parent.append(child)));
  while (parent.childNodes.length > children.length) parent.lastChild.remove();
}

function imitate(old, model) {
  if (old.nodeName !== model.nodeName || old.id !== model.id) {
    old.replaceWith(model);
  } else if (old instanceof Text) {
    if (old.data !== model.data) old.data = model.data;
  } else {
    old.getAttributeNames().filter(name => !model.hasAttribute(name)).forEach(name => old.removeAttribute(name));
    for (const {name, value} of model.attributes) if (old.getAttribute(name) !== value) old.setAttribute(name, value);
    old.onclick = model.onclick;
    update(old, [...model.childNodes]);
  }
}

export function download(name, type, text) {
  const href = URL.createObjectURL(new Blob([text], {type}));
  element('a', {href, download: name}).click();
  URL.revokeObjectURL(href);
}

/** Without rows, only `columns` can give the file its header. */
export const downloadCsv = (name, rows, columns = undefined) => download(name, 'text/csv', `${d3.csvFormat(rows, columns)}\n`);

const TOAST_MS = 6_000;
const PROBLEM_TOAST_MS = 20_000;

/** Says briefly how an action ended. Returns the message, to be removed early if it stops being true. */
export function toast(text, className = '', ...buttons) {
  const message = element('p', {className}, text, ...buttons);
  byId('toast').replaceChildren(message);
  setTimeout(() => message.remove(), className === 'problem' || buttons.length ? PROBLEM_TOAST_MS : TOAST_MS);
  return message;
}

/** Asks a question, and tells whether the answer was yes. Enter and Escape both say no. */
export function agree(question, {yes, no}) {
  const dialog = element('dialog', {className: 'card'}, element('p', {}, question), element('div', {className: 'actions'},
    button(no, () => dialog.close(), {className: 'primary no'}), button(yes, () => dialog.close('yes'), {className: 'yes'})));
  document.body.append(dialog);
  dialog.showModal();
  return new Promise(resolve => {
    dialog.onclose = () => {
      dialog.remove();
      resolve(dialog.returnValue === 'yes');
    };
  });
}

export async function copyLink(link) {
  try {
    await navigator.clipboard.writeText(link);
    toast('The address is copied.');
  } catch {
    // Browsers keep the clipboard from pages that came over plain HTTP.
    prompt('Copy this address', link);
  }
}
