// Who is signed in. The token lasts as long as the tab, unless the analyst chose to stay signed in on this device.

export const token = () => sessionStorage.getItem('token') ?? localStorage.getItem('token');

/** Where the token is kept. */
export const storage = () => (sessionStorage.getItem('token') ? sessionStorage : localStorage);

export function keepToken(value, {onDevice = false} = {}) {
  sessionStorage.removeItem('reason');
  sessionStorage.removeItem('token');
  sessionStorage.removeItem('company');
  (onDevice ? localStorage : sessionStorage).setItem('token', value);
}

/** The name in the token, which is a JWT. Only the node checks its signature. */
export function me() {
  try {
    return JSON.parse(sessionStorage.getItem('company'))?.name ?? JSON.parse(atob(token().split('.')[1].replaceAll('-', '+').replaceAll('_', '/'))).sub;
  } catch {
    return '';
  }
}

/** Colleagues type names in any case. */
export const isMe = name => name?.toLowerCase() === me().toLowerCase();

let leaving = false;

/** The reload clears every subscriber's number from the screen. Requests that fail meanwhile do not replace the reason. */
export function signOut(reason = '') {
  if (leaving) return;
  leaving = true;
  sessionStorage.removeItem('token');
  sessionStorage.removeItem('company');
  sessionStorage.removeItem('followed');
  localStorage.removeItem('token');
  sessionStorage.setItem('reason', reason);
  localStorage.setItem('signed-out', 'yes');
  location.reload();
}

export const whySignedOut = () => sessionStorage.getItem('reason');

/** In any tab, since the provider remembers a person for the whole browser. */
export const hasSignedOutHere = () => whySignedOut() !== null || localStorage.getItem('signed-out') !== null;

// Signing in or out in one tab does the same in those that share its token.
addEventListener('storage', ({key}) => key === 'token' && !sessionStorage.getItem('token') && location.reload());
