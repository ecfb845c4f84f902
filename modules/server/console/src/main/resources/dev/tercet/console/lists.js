// The watch-list and the allow-list: their page, and the buttons beside a number anywhere else.

import {get, send} from './api.js';
import {agree, button, byId, element, heading, toast, update} from './dom.js';
import {dropDraftIfSaved, keepDraft, tooLong} from './drafts.js';
import {now} from './freshness.js';
import {readNumber, readNumberFile, refuse} from './numbers.js';
import {numberLink, person} from './parts.js';
import {poll} from './poll.js';
import {me} from './session.js';
import {dateTime, explain, explainChange, minute, notRefreshed, phone, plural, whole} from './words.js';

const EVERY_MS = 10_000;
const MAX_NOTE_LENGTH = 200;
const SHOWN_OF_FILE = 8;

const LISTS = {
  watch: {title: 'Watch-list', verb: 'Watch', other: 'allow', effect: 'One of these raises an alert with one sudden triangle, or when as many as its threshold close within an hour.'},
  allow: {title: 'Allow-list', verb: 'Allow', other: 'watch', effect: 'These numbers are left out of new alerts. Use it for switchboards and test lines.'},
};

/** By list: {entries, readAt, rows, stale, stop}. Entries are by number. */
const known = {};

export function followLists() {
  byId('lists').append(...Object.keys(LISTS).map(name => {
    known[name] = {entries: new Map(), rows: element('ul', {className: 'rows'}), stale: element('p', {className: 'problem stale', hidden: true})};
    refresh(name);
    return section(name);
  }));
}

/** Its entries by number, as last read. */
export const watchList = () => known.watch.entries;

/** Why the watch-list may be incomplete, or nothing. */
export const watchListProblem = () => (known.watch.stale.hidden ? (known.watch.readAt ? '' : 'The watch-list has not been read yet.')
  : `The watch-list cannot be read. ${known.watch.stale.textContent}`);

/** Buttons that put the number on each list or take it off, and stay current. */
export const listToggles = number => Object.entries(LISTS).map(([name, {verb, title}]) => {
  const toggle = button(verb, () => (known[name].entries.has(number) ? remove : add)(name, number),
    {className: `toggle ${name}`, value: number, title, ariaLabel: `${verb} ${phone(number)}`});
  toggle.ariaPressed = known[name].entries.has(number);
  return toggle;
});

function refresh(name) {
  const list = known[name];
  list.stop?.();
  list.stop = poll({
    everyMs: EVERY_MS,
    fetch: () => get(`/v1/lists/${name}`),
    show: answer => show(name, answer),
    fail: problem => Object.assign(list.stale, {hidden: false, textContent: notRefreshed(list.readAt, problem)}),
  });
}

/** The number's entry by list, read anew, since the screen may not show what a colleague has just written. Null on a failure. */
async function entriesOf(number) {
  try {
    await Promise.all(Object.keys(LISTS).map(async name => show(name, await get(`/v1/lists/${name}`))));
    return {watch: known.watch.entries.get(number), allow: known.allow.entries.get(number)};
  } catch (problem) {
    toast(`Nothing was changed. ${explain(problem)}`, 'problem');
    return null;
  }
}

const listTitle = name => LISTS[name].title.toLowerCase();

const origin = ({author, stamp, note}) => `${author} added it on ${dateTime(stamp)}${note ? `, with the reason “${note}”` : ''}.`;

const replacesOwn = (entry, note) => note && entry?.note && entry.note !== note && entry.author === me() && !entry.note.includes('\n');

/** Returns whether the number and its note are now on the list. */
async function add(name, number, note = '', remark = '', threshold = undefined) {
  const entries = await entriesOf(number);
  if (!entries) return false;
  const {[name]: same, [LISTS[name].other]: opposite} = entries;
  if (same && !note && !threshold) {
    toast(`Already listed: ${phone(number)} is on the ${listTitle(name)}. ${origin(same)}`);
    return true;
  }
  if (opposite && !same) {
    toast(`Not saved: ${phone(number)} is on the ${listTitle(LISTS[name].other)}, and an allowed number is never watched. `
      + `${origin(opposite)} Take it off that list first.`, 'problem');
    return false;
  }
  if (replacesOwn(same, note) && !await agree(`${origin(same)} Replace that reason?`, {yes: 'Replace it', no: 'Keep it'})) return false;
  return change(name, 'PUT', number, note || threshold ? {note, threshold} : undefined,
    same ? `Already listed: ${phone(number)} is on the ${listTitle(name)}. Your ${note ? 'reason' : 'threshold'} is saved.` : `${phone(number)} is on the ${listTitle(name)}.${remark}`);
}

/** The entry is read again after the question, since a colleague may have added to the reason meanwhile. */
async function remove(name, number, agreedNote = '') {
  const entries = await entriesOf(number);
  if (!entries) return;
  const entry = entries[name];
  if (!entry?.note || entry.note === agreedNote) {
    await change(name, 'DELETE', number, undefined, `${phone(number)} is off the ${listTitle(name)}.`);
  } else if (await agree(`Take ${phone(number)} off the ${listTitle(name)}? ${origin(entry)} The reason is deleted with it.`,
    {yes: 'Remove it', no: 'Keep it'})) {
    await remove(name, number, entry.note);
  }
}

/** Returns whether it was saved. Polling stops meanwhile, or an older answer could undo the change on the screen. */
async function change(name, method, number, body, done) {
  known[name].stop();
  try {
    show(name, await send(method, `/v1/lists/${name}${number ? `/${number}` : ''}`, body));
    toast(done);
    return true;
  } catch (problem) {
    toast(explainChange(problem), 'problem');
    return false;
  } finally {
    refresh(name);
  }
}

function show(name, {numbers}) {
  const list = Object.assign(known[name], {entries: new Map(numbers.map(entry => [entry.subscriber, entry])), readAt: now()});
  list.stale.hidden = true;
  for (const toggle of document.querySelectorAll(`.toggle.${name}`)) toggle.ariaPressed = list.entries.has(Number(toggle.value));
  // Both, since a row tells if its number is on the other list too.
  for (const [each, {entries, rows}] of Object.entries(known).filter(([, {readAt}]) => readAt)) {
    update(rows, entries.size
      ? d3.sort(entries.values(), entry => -entry.stamp).map(entry => row(each, entry))
      : [element('li', {className: 'quiet'}, 'No number is on this list.')]);
  }
}

const row = (name, {subscriber, author, stamp, note, threshold}) => element('li', {},
  element('div', {}, numberLink(subscriber), element('p', {className: 'quiet'}, note ?? ''),
    known[LISTS[name].other].entries.has(subscriber) ? element('p', {className: 'problem'}, 'On both lists, so it is allowed and not watched.') : ''),
  threshold ? element('span', {className: 'quiet', title: 'Its threshold'}, `${threshold} an hour`) : '',
  element('span', {className: 'quiet'}, 'added by'),
  person(author),
  element('time', {title: dateTime(stamp)}, minute(stamp)),
  button('Remove', () => remove(name, subscriber), {ariaLabel: `Remove ${phone(subscriber)}`}));

/** The question before a file is added. It says what the form says of a single number. */
function aboutFile(name, fileName, entries) {
  const numbersOf = some => [...new Set(some.map(entry => entry.subscriber))];
  const shown = numbers => `${numbers.slice(0, SHOWN_OF_FILE).map(phone).join(', ')}${numbers.length > SHOWN_OF_FILE ? ` and ${whole(numbers.length - SHOWN_OF_FILE)} more` : ''}`;
  const all = numbersOf(entries);
  const replaced = numbersOf(entries.filter(({subscriber, note}) => replacesOwn(known[name].entries.get(subscriber), note)));
  const opposed = all.filter(number => known[LISTS[name].other].entries.has(number));
  return `Put ${plural(all.length, 'number')} from ${fileName} on the ${listTitle(name)}? ${shown(all)}.`
    + (replaced.length ? ` This replaces your earlier reason for ${shown(replaced)}.` : '')
    + (opposed.length ? ` The ${listTitle(LISTS[name].other)} has ${shown(opposed)}, and an allowed number is never watched.` : '');
}

/** `about` gives the note and the threshold that have been typed. They apply to every number that has no reason of its own. */
function fileButton(name, about) {
  const file = element('input', {type: 'file', accept: '.csv,.tsv,.txt', hidden: true, ariaLabel: 'File of numbers'});
  file.onchange = async () => {
    const [chosen] = file.files;
    const {numbers, problem} = await readNumberFile(chosen);
    file.value = '';
    if (problem) {
      toast(`Nothing was added: ${problem}`, 'problem');
      return;
    }
    const {note, threshold} = about();
    const entries = numbers.map(entry => ({subscriber: entry.subscriber, note: entry.note ?? note, threshold: name === 'watch' ? entry.threshold ?? threshold : undefined}));
    if (!await entriesOf() || !await agree(aboutFile(name, chosen.name, entries), {yes: 'Add them', no: 'Not now'})) return;
    await change(name, 'POST', null, {numbers: entries}, `The file’s numbers are on the ${listTitle(name)}.`);
  };
  return element('span', {}, file, button('File…', () => file.click(), {title: 'One number on each line, or CSV with a column named number'}));
}

function section(name) {
  const {title, verb, effect} = LISTS[name];
  const number = element('input', {name: 'number', type: 'tel', required: true, placeholder: '+47 912 34 567', ariaLabel: 'Number'});
  const why = element('input', {name: 'why', placeholder: 'Why (optional)', ariaLabel: 'Why'});
  keepDraft(number, `${name}-list number`);
  keepDraft(why, `${name}-list reason`);
  const threshold = element('input', {name: 'threshold', type: 'number', min: 1, max: 1e9, placeholder: '10 an hour', ariaLabel: 'Threshold: triangles in an hour'});
  const form = element('form', {noValidate: true}, number, why, name === 'watch' ? threshold : '', element('button', {className: 'primary'}, verb),
    fileButton(name, () => ({note: why.value.trim() || undefined, threshold: threshold.valueAsNumber || undefined})));
  form.onsubmit = async event => {
    event.preventDefault();
    if (!threshold.reportValidity()) return;
    const [typed, note] = [number.value.trim(), why.value.trim()];
    const excess = tooLong(note, MAX_NOTE_LENGTH);
    const given = excess ? refuse(why, excess) : await readNumber(number);
    if (given
      && await add(name, given.subscriber, note, given.valid ? '' : ' Check it, since no country is known to have such a number.', threshold.valueAsNumber || undefined)) {
      threshold.value = '';
      dropDraftIfSaved(number.dataset.draft, typed);
      dropDraftIfSaved(why.dataset.draft, note);
    }
  };
  return element('section', {id: `${name}-list`, className: 'card list'},
    heading(title), element('p', {className: 'quiet effect'}, effect), form, known[name].stale, known[name].rows);
}
