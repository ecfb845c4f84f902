// What is being looked at lives in the address's fragment, so that Back works and any view can be shared.

export const WINDOWS_S = [10, 60, 300, 900];
const DEFAULT_WINDOW_S = 60;

export const isNumber = text => /^[1-9]\d{0,14}$/.test(text);

export function currentView() {
  const given = new URLSearchParams(location.hash.slice(1));
  const number = name => (isNumber(given.get(name)) ? Number(given.get(name)) : null);
  const ring = given.get('ring')?.split(',');
  return {
    number: number('number'),
    ring: ring?.every(isNumber) ? ring.map(Number) : null,
    window: number('window') ?? DEFAULT_WINDOW_S,
    at: number('at'),
  };
}

/** Built from the known fields alone, so a token cannot get into it. */
export function linkTo(changes) {
  const fields = Object.entries({...currentView(), ...changes}).filter(([, value]) => value != null);
  return `${location.origin}/#${fields.map(([name, value]) => `${name}=${value}`).join('&')}`;
}

export const linkToNumber = number => linkTo({number, ring: null});

/** Returns the token that the address carried, if any, and takes it out of the address and the history. */
export function takeToken() {
  const token = new URLSearchParams(location.hash.slice(1)).get('token');
  if (token) history.replaceState(null, '', linkTo({}));
  return token;
}
