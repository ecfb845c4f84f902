// What is being looked at lives in the address's fragment, so that Back works and any view can be shared.

export const WINDOWS_S = [10, 60, 300, 900, 86_400, 604_800, 2_592_000];
/** Rings are sought in no longer window than this. */
export const LONGEST_SHORT_S = 900;
const DEFAULTS = {page: 'inbox', folder: 'new', order: 'score', window: 60};
const PAGES = ['inbox', 'explore', 'watch', 'lists', 'operations'];
const FOLDERS = ['new', 'mine', 'team', 'fraud', 'benign'];
const ORDERS = ['score', 'newest', 'oldest', 'largest'];

const isNumber = text => /^[1-9]\d{0,14}$/.test(text);

export function currentView() {
  const given = new URLSearchParams(location.hash.slice(1));
  const number = name => (isNumber(given.get(name)) ? Number(given.get(name)) : null);
  const oneOf = (name, choices) => choices.find(choice => choice === given.get(name)) ?? DEFAULTS[name];
  const members = name => (given.get(name)?.split(',').every(isNumber) ? [...new Set(given.get(name).split(','))].map(Number) : null);
  const page = given.has('number') || given.has('ring') || given.has('group') ? 'explore' : oneOf('page', PAGES);
  if (page === 'watch') {
    const numbers = [...new Set(given.get('numbers')?.split(',').filter(isNumber))].map(Number);
    return {page, numbers: numbers.length ? numbers : null, at: null};
  }
  if (page !== 'explore') {
    const alert = given.get('alert')?.match(/^[\w-]+$/)?.[0] ?? null;
    return {page, folder: oneOf('folder', FOLDERS), order: oneOf('order', ORDERS), hours: number('hours'), find: given.get('find') || null, alert, at: null};
  }
  return {
    page,
    number: number('number'),
    ring: members('ring'),
    group: members('group'),
    on: given.get('on')?.match(/^\d{4}-\d\d-\d\d$/)?.[0] ?? null,
    prefix: number('prefix'),
    hubs: number('hubs') && 1,
    window: number('window') ?? DEFAULTS.window,
    at: number('at'),
  };
}

function link(view) {
  const fields = Object.entries(view).filter(([name, value]) => value != null && value !== DEFAULTS[name]);
  return `${location.origin}/#${fields.map(([name, value]) => `${name}=${name === 'find' ? encodeURIComponent(value) : value}`).join('&')}`;
}

/** Built from the known fields alone, so a token cannot get into it. */
export const linkTo = changes => link({...currentView(), ...changes});

export function linkToNumber(number) {
  const {window, prefix, hubs, at} = currentView();
  return link({page: 'explore', number, window, prefix, hubs, at});
}

export const linkToGroup = group => link({page: 'explore', group, at: currentView().at});

export const linkToWatch = numbers => link({page: 'watch', numbers: numbers.length ? numbers : null});

/** It names no moment, so it works for anybody for as long as the alert is kept. */
export const linkToAlert = (alert, folder) => link({folder, alert});

/** Returns the token that the address carried, if any, and takes it out of the address and the history. */
export function takeToken() {
  const token = new URLSearchParams(location.hash.slice(1)).get('token');
  if (token) history.replaceState(null, '', linkTo({}));
  return token;
}
