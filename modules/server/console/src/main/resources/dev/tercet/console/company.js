// Single sign-on with the company's provider. The node talks to the provider, and this tab keeps the state.

import {byId} from './dom.js';
import {hasSignedOutHere, keepToken, signOut, token} from './session.js';

const TIMEOUT_MS = 15_000;
const RETRY_MS = 2_000;
const redirect_uri = `${location.origin}/`;

const recall = key => JSON.parse(sessionStorage.getItem(key));

async function step(request) {
  const response = await fetch('/v1/sign-in', {method: 'POST', body: JSON.stringify(request), signal: AbortSignal.timeout(TIMEOUT_MS)});
  const body = await response.json();
  if (!response.ok) throw Object.assign(new Error(body.detail), {isFinal: [400, 401, 403].includes(response.status)});
  return body;
}

function keep(session, earlier) {
  keepToken(session.token);
  sessionStorage.setItem('company', JSON.stringify({
    name: session.name,
    refresh_token: session.refresh_token ?? earlier?.refresh_token,
    renewAt: Date.now() + Math.max(RETRY_MS, session.expires_in_ms / 2),
  }));
}

let renewal = null;

/** Renews a token that is half spent. Requests wait for this, so a tab that has slept does not send an expired one. */
export function renewIfDue() {
  const company = recall('company');
  if (!company?.refresh_token || Date.now() < company.renewAt) return null;
  renewal ??= step({refresh_token: company.refresh_token})
    .then(({session}) => recall('company') && keep(session, company), problem => {
      if (problem.isFinal) signOut(`Your sign-in has ended: ${problem.message}.`);
      else if (recall('company')) sessionStorage.setItem('company', JSON.stringify({...company, renewAt: Date.now() + TIMEOUT_MS}));
    })
    .finally(() => renewal = null);
  return renewal;
}

async function depart() {
  try {
    // After a sign-out, the next person at this screen must not be taken for the last.
    const {departure} = await step({redirect_uri, again: hasSignedOutHere()});
    sessionStorage.setItem('departure', JSON.stringify({...departure, hash: location.hash}));
    location.assign(departure.url);
  } catch (problem) {
    byId('sign-in-problem').textContent = `Signing in failed: ${problem.message}.`;
  }
}

/** Shows the button, if this node has a provider. */
export async function offerCompanySignIn() {
  byId('company').onclick = depart;
  byId('company').hidden = !await step().then(({enabled}) => enabled, () => false);
}

/** Whether the address is the provider's reply. */
export const hasReturned = () => new URLSearchParams(location.search).has('state');

/** Ends the sign-in, and goes back to the view that was asked for. */
export async function arrive() {
  const reply = new URLSearchParams(location.search);
  const departure = recall('departure');
  sessionStorage.removeItem('departure');
  history.replaceState(null, '', `/${departure?.hash ?? ''}`);
  try {
    if (reply.get('state') !== departure?.state) throw new Error('it was not begun in this tab');
    if (!reply.has('code')) throw new Error(reply.get('error_description') ?? reply.get('error'));
    keep((await step({redirect_uri, code: reply.get('code'), nonce: departure.nonce, verifier: departure.verifier})).session);
    localStorage.removeItem('signed-out');
  } catch (problem) {
    if (!token()) sessionStorage.setItem('reason', `Signing in failed: ${problem.message}.`);
  }
}
