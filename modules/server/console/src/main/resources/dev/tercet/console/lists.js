// The watch-list and the allow-list: their page, and the buttons beside a number anywhere else.

import {get, send} from './api.js';
import {button, byId, element, heading, placeholder, toast, update} from './dom.js';
import {numberLink, person, readNumber} from './parts.js';
import {poll} from './poll.js';
import {dateTime, explain, explainChange, minute, phone} from './words.js';

const EVERY_MS = 10_000;

const LISTS = {
  watch: {title: 'Watch-list', verb: 'Watch', effect: 'A group with one of these numbers raises an alert at a lower score.'},
  allow: {title: 'Allow-list', verb: 'Allow', effect: 'These numbers are left out of new alerts. Use it for switchboards and test lines.'},
};

/** By list: {numbers, rows, stop}. */
const known = {};

export function followLists() {
  byId('lists').append(...Object.keys(LISTS).map(name => {
    known[name] = {numbers: new Set(), rows: element('ul', {className: 'rows'})};
    refresh(name);
    return section(name);
  }));
}

/** Buttons that put the number on each list or take it off, and stay current. */
export const listToggles = number => Object.entries(LISTS).map(([name, {verb, title}]) => {
  const toggle = button(verb, () => change(name, number, !known[name].numbers.has(number)),
    {className: `toggle ${name}`, value: number, title, ariaLabel: `${verb} ${phone(number)}`});
  toggle.ariaPressed = known[name].numbers.has(number);
  return toggle;
});

function refresh(name) {
  const list = known[name];
  list.stop = poll({
    everyMs: EVERY_MS,
    fetch: () => get(`/v1/lists/${name}`),
    show: answer => show(name, answer),
    fail: problem => list.numbers.size || update(list.rows, [element('li', {}, placeholder('problem', explain(problem)))]),
  });
}

/** Returns whether it was saved. Polling stops meanwhile, or an older answer could undo the change on the screen. */
async function change(name, number, listed, note) {
  known[name].stop();
  try {
    show(name, await send(listed ? 'PUT' : 'DELETE', `/v1/lists/${name}/${number}`, note ? {note} : undefined));
    toast(`${phone(number)} is ${listed ? 'on' : 'off'} the ${LISTS[name].title.toLowerCase()}.`);
    return true;
  } catch (problem) {
    toast(explainChange(problem), 'problem');
    return false;
  } finally {
    known[name].stop();
    refresh(name);
  }
}

function show(name, {numbers}) {
  const list = known[name];
  list.numbers = new Set(numbers.map(entry => entry.subscriber));
  for (const toggle of document.querySelectorAll(`.toggle.${name}`)) toggle.ariaPressed = list.numbers.has(Number(toggle.value));
  update(list.rows, numbers.length
    ? d3.sort(numbers, entry => -entry.stamp).map(entry => row(name, entry))
    : [element('li', {className: 'quiet'}, 'No number is on this list.')]);
}

const row = (name, {subscriber, author, stamp, note}) => element('li', {},
  element('div', {}, numberLink(subscriber), element('p', {className: 'quiet'}, note ?? '')),
  person(author),
  element('time', {title: dateTime(stamp)}, minute(stamp)),
  button('Remove', () => change(name, subscriber, false), {ariaLabel: `Remove ${phone(subscriber)}`}));

function section(name) {
  const {title, verb, effect} = LISTS[name];
  const number = element('input', {name: 'number', type: 'tel', required: true, placeholder: '+47 912 34 567', ariaLabel: 'Number'});
  const note = element('input', {name: 'why', maxLength: 200, placeholder: 'Why (optional)', ariaLabel: 'Why'});
  const form = element('form', {}, number, note, element('button', {className: 'primary'}, verb));
  form.onsubmit = async event => {
    event.preventDefault();
    const given = readNumber(number);
    if (given && await change(name, given, true, note.value.trim())) form.reset();
  };
  return element('section', {id: `${name}-list`, className: 'card list'},
    heading(title), element('p', {className: 'quiet effect'}, effect), form, known[name].rows);
}
