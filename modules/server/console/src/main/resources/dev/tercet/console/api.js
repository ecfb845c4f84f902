// Requests to the node that served this page.

import {renewIfDue} from './company.js';
import {draftNames} from './drafts.js';
import {signOut, token} from './session.js';

/** The most rows that a node gives at once. */
export const MAX_LIMIT = 1_000;
const TIMEOUT_MS = 15_000;
const STATUS_TIMEOUT_MS = 4_000;

let highestWatermark = Number(sessionStorage.getItem('watermark'));
let local = false;
let changesUnderWay = 0;

/** A failed request. Its code is the server's, or `no_reply`. */
class Problem extends Error {
  constructor(code, detail) {
    super(detail);
    this.code = code;
  }
}

export const isLocal = () => local;

export const status = () => get('/v1/status', {}, STATUS_TIMEOUT_MS);

/** Never answers at a T below one that this tab has seen, unless `at` or a cursor asks for it. */
export async function ask(path, parameters = {}) {
  const consistency = local ? 'local' : null;
  try {
    const answer = await get(path, {...parameters, consistency, min_watermark: parameters.cursor ? null : highestWatermark});
    highestWatermark = Math.max(highestWatermark, answer.watermark);
    sessionStorage.setItem('watermark', highestWatermark);
    return answer;
  } catch (problem) {
    if (problem.code !== 'no_quorum' || consistency) throw problem;
    local = true;
    return ask(path, parameters);
  }
}

/** Checks whether the quorum is back. That can take seconds, so it runs in the background and not before each question. */
export async function seekQuorum() {
  if (local) {
    local = await get('/v1/count', {min_watermark: highestWatermark}).then(() => false, () => true);
  }
}

export function get(path, parameters = {}, timeoutMs = TIMEOUT_MS) {
  const query = new URLSearchParams(Object.entries(parameters).filter(([, value]) => value != null));
  return exchange(`${path}?${query}`, {}, timeoutMs);
}

export function send(method, path, body) {
  changesUnderWay++;
  return exchange(path, {method, body: JSON.stringify(body)}, TIMEOUT_MS).finally(() => changesUnderWay--);
}

export const upload = (path, file) => exchange(path, {method: 'POST', body: file, type: 'text/csv'}, TIMEOUT_MS);

/** The rows of a listing's every page, at one T. `onPage` is told how many there are so far, and may throw to give up. */
export async function askAll(path, field, at, onPage) {
  const rows = [];
  let cursor = null;
  do {
    const page = await ask(path, {limit: MAX_LIMIT, cursor, at});
    rows.push(...page[field]);
    cursor = page.next;
    onPage(rows.length);
  } while (cursor);
  return rows;
}

async function exchange(url, {type = 'application/json', ...request}, timeoutMs) {
  let response, body;
  await renewIfDue();
  try {
    response = await fetch(url, {
      ...request,
      headers: {Authorization: `Bearer ${token()}`, ...(request.body && {'Content-Type': type})},
      cache: 'no-store',
      signal: AbortSignal.timeout(timeoutMs),
    });
    body = await response.json();
  } catch {
    throw new Problem('no_reply', 'this node does not answer');
  }
  if (response.status === 401) {
    signOut(`That token was refused: ${body.detail}.${changesUnderWay ? ' Your last change may not be saved, so check it when you are back.' : ''}`
      + `${draftNames().length ? ' What you had typed is kept for when you sign in again.' : ''}`);
  }
  if (!response.ok) throw new Problem(body.code, body.detail);
  return body;
}
