// Files that show what an alert held, to somebody who has no access to the cluster.

import {diary} from './diary.js';
import {download, downloadCsv, element} from './dom.js';
import {Formation} from './formation.js';
import {now} from './freshness.js';
import {drawAlert} from './picture.js';
import {me} from './session.js';
import {STATES, absorbed, datedReason, earlierVerdict, instant, iso, isoDate, kindOf, longDate, phone, whole} from './words.js';

const STYLE = `
  body { max-width: 760px; margin: 40px auto; padding: 0 16px; color: #17202e; font: 14px/1.5 system-ui, sans-serif; }
  h2 { margin-top: 28px; font-size: 16px; }
  table { width: 100%; border-collapse: collapse; font-variant-numeric: tabular-nums; }
  th, td { padding: 4px 12px 4px 0; border-bottom: 1px solid #dde3ec; text-align: left; vertical-align: top; }
  td { white-space: nowrap; }
  td:last-child { white-space: pre-wrap; overflow-wrap: anywhere; }
  svg { width: 100%; margin-top: 16px; }
  .pair { stroke: #0d8578; stroke-opacity: var(--ink); }
  .pair.old { stroke: #6b778a; stroke-dasharray: 4 4; }
  .member circle { fill: #0d8578; }
  .member text { font-size: 12px; }
  .member .place { fill: #fff; }
  .unlabelled .label { display: none; }`;

const MEANINGS = {
  Link: 'Two numbers that have been in touch at least once, in either direction. A dashed one is older than the ring. Its time is that of its first call, or of its first record’s arrival if that gave no time. After a day or two, only its day may be known.',
  Triangle: 'Three numbers that have all been in touch with each other.',
  Ring: 'A group in which most numbers got in touch with most others within a short time. That is a lead and no proof: a new team or group of friends can look the same.',
  Score: 'How unlikely it is that the links came so close together by chance. Each point makes that ten times less likely, and 3 is the least. It is not the likelihood of fraud.',
};

const MEANINGS_IN_CASE = {
  Link: 'Two numbers that had been in touch at least once, in either direction, when the case was opened. Its time is that of its first call, or of its first record’s arrival if that gave no time. Only its day may be known, and a dashed one has no date.',
  Triangle: MEANINGS.Triangle,
  Case: 'Numbers that an analyst has chosen to look at together. No search has picked them out.',
};

const COLUMNS = ['alert', 'a', 'b', 'first_received', 'state', 'exported_by', 'exported', 'first_call'];

/**
 * One row for each pair. Every row says where it came from, since rows get copied out of files.
 * `staleSince` is when the alert was last read, if it cannot be refreshed.
 */
export function savePairs(alert, staleSince) {
  const exported = new Date(now());
  downloadCsv(`alert-${alert.id}.csv`, new Formation(alert).edges.map(({a, b, received, firstCall}) => ({
    alert: alert.id,
    a,
    b,
    first_received: iso(received),
    state: alert.state,
    exported_by: me(),
    exported: exported.toISOString(),
    first_call: isoDate(firstCall),
    ...(staleSince && {not_refreshed_since: new Date(staleSince).toISOString()}),
  })), [...COLUMNS, ...(staleSince ? ['not_refreshed_since'] : [])]);
}

/** A page that needs no other file and no script, and prints to PDF. Built from elements, so no note can become markup. */
export function saveReport(alert, readAt) {
  const formation = new Formation(alert);
  const isRing = formation.noun === 'ring';
  const undated = isRing ? 'long before the ring formed' : 'unknown, or over 90 days ago';
  const title = `Alert ${alert.id}: a ${kindOf(alert).toLowerCase()}`;
  const facts = {
    State: STATES[alert.state],
    Owner: alert.owner ?? 'nobody',
    ...(isRing ? {Found: instant(alert.formed), Score: String(alert.score)} : {Opened: instant(alert.formed)}),
    Links: `Those that were known when it was ${isRing ? 'found, or last grew' : 'opened'}. Later ones are not in it`,
    'State and notes read from the cluster': instant(readAt),
    Exported: `${instant(now())} by ${me()}`,
    Source: `Alert ${alert.id} in Tercet, which searches the carrier’s call records`,
  };
  const page = element('html', {lang: 'en'},
    element('head', {}, element('title', {}, title), element('style', {}, STYLE)),
    element('body', {},
      element('h1', {}, title),
      element('p', {}, datedReason(alert)),
      ...(alert.part_of ? [element('p', {}, absorbed(alert))] : []),
      ...(alert.verdicts ?? []).map(verdict => element('p', {}, earlierVerdict(verdict))),
      element('table', {}, ...Object.entries(facts).map(([name, value]) =>
        element('tr', {}, element('th', {}, name), element('td', {}, value)))),
      drawAlert({formation, width: 760, height: 440}).node(),
      ...section('How to read this', ['Word', 'Meaning'], Object.entries(isRing ? MEANINGS : MEANINGS_IN_CASE)),
      ...section('Notes and history', ['Time', 'By', 'What'], diary(alert).map(({stamp, author, text}) => [instant(stamp), author, text])),
      element('p', {}, 'An alert keeps every note, and its latest changes of state and owner.'),
      ...section('Members', ['', 'Number', `Links in the ${formation.noun}`, isRing ? 'First new link' : 'First dated link'],
        formation.members.map(({place, number, ties, joined}) => [place, phone(number), whole(ties), joined ? longDate(joined) : 'none'])),
      ...section('Links', ['First call', 'Number', 'Number', 'Triangles by then'],
        formation.edges.map(({a, b, stamp, firstCall, triangles}) => [firstCall || stamp ? longDate(firstCall ?? stamp) : undated, phone(a), phone(b), whole(triangles)]))));
  download(`alert-${alert.id}.html`, 'text/html', `<!doctype html>\n<meta charset="utf-8">\n${page.outerHTML}\n`);
}

function section(title, columns, rows) {
  const line = (tag, cells) => element('tr', {}, ...cells.map(cell => element(tag, {}, cell)));
  return rows.length ? [element('h2', {}, title), element('table', {}, line('th', columns), ...rows.map(row => line('td', row)))] : [];
}
