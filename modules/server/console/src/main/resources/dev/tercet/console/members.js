// An alert's members. Each can be watched, allowed, or expanded to show its contacts outside the ring.

import {ask} from './api.js';
import {button, element, heading, update} from './dom.js';
import {listToggles} from './lists.js';
import {numberLink} from './parts.js';
import {poll} from './poll.js';
import {clock, explain, phone, plural, whole} from './words.js';

const CONTACTS_A_PAGE = 50;
const MAX_COUNTS_ASKED = 1_000;
const COUNTS_EVERY_MS = 10_000;

export class Members {
  #rows = element('ul', {className: 'rows'});
  #note = element('span', {className: 'note'});
  box = element('section', {id: 'members', className: 'card list'}, heading('Members', this.#note), this.#rows);
  #stop = () => {};
  #onChange;
  #members = [];
  #noun;
  /** Each member's number of contacts now, once it is known. */
  #totals = new Map();
  /** For each expanded member: {contacts, next, watermark, loading, problem}. */
  #expanded = new Map();

  constructor(onChange) {
    this.#onChange = onChange;
  }

  show({members, noun}) {
    this.#noun = noun;
    this.#members = members;
    this.#changed();
    const numbers = members.slice(0, MAX_COUNTS_ASKED).map(member => member.number);
    // The evidence does not need today's counts, so the list does without them if they cannot be had.
    this.#stop();
    this.#stop = poll({everyMs: COUNTS_EVERY_MS, fetch: () => ask('/v1/subscribers', {numbers}), show: answer => this.#showTotals(answer)});
  }

  #showTotals({subscribers, watermark}) {
    const before = this.#totals;
    this.#totals = new Map(subscribers.map(({subscriber, contacts}) => [subscriber, contacts]));
    this.#note.textContent = `Contacts at ${clock(watermark)} UTC`;
    // A longer list stays at its own T, so that the pages which the analyst has fetched are not taken away.
    [...this.#expanded].filter(([number, {contacts, next}]) => !next && contacts.length <= CONTACTS_A_PAGE
      && this.#totals.get(number) !== before.get(number)).forEach(([number]) => this.#expand(number));
    this.#render();
  }

  close() {
    this.#stop();
    this.#onChange = () => {};
  }

  /** The contacts outside the ring, by expanded member. */
  contacts() {
    const inside = new Set(this.#members.map(member => member.number));
    return new Map([...this.#expanded].filter(([number]) => inside.has(number))
      .map(([number, {contacts}]) => [number, contacts.filter(contact => !inside.has(contact))]));
  }

  toggle(number) {
    if (this.#expanded.delete(number)) {
      this.#changed();
    } else {
      this.#expand(number);
    }
  }

  #expand(number) {
    this.#expanded.set(number, {contacts: [], next: null});
    this.#load(number);
  }

  async #load(number) {
    const state = Object.assign(this.#expanded.get(number), {loading: true, problem: null});
    this.#changed();
    try {
      const limit = CONTACTS_A_PAGE + Math.min(this.#members.length, CONTACTS_A_PAGE);
      const page = await ask(`/v1/subscribers/${number}/contacts`, {limit, cursor: state.next});
      state.contacts.push(...page.contacts.map(contact => contact.subscriber));
      Object.assign(state, {next: page.next, watermark: page.watermark});
    } catch (problem) {
      Object.assign(state, {contacts: [], next: null, problem});
    }
    state.loading = false;
    this.#changed();
  }

  #changed() {
    this.#render();
    this.#onChange();
  }

  #render() {
    const contacts = this.contacts();
    const sharers = d3.rollup([...contacts.values()].flat(), own => own.length, number => number);
    update(this.#rows, this.#members.map(member => this.#row(member, contacts.get(member.number), sharers)));
  }

  #row({number, place, ties}, outside, sharers) {
    const total = this.#totals.get(number);
    const open = button('', () => this.toggle(number), {id: `expand-${number}`, className: 'expand', title: 'See who else it calls', ariaExpanded: Boolean(outside)});
    open.append(
      element('i', {}, place),
      element('span', {}, phone(number)),
      element('small', {}, `${whole(ties)} in the ${this.#noun}${total === undefined ? '' : ` · ${plural(total, 'contact')}`}`));
    return element('li', {},
      element('div', {className: 'line'}, open, ...listToggles(number)),
      outside ? this.#outside(number, outside, sharers) : '');
  }

  #outside(number, contacts, sharers) {
    const {next, watermark, loading, problem} = this.#expanded.get(number);
    const links = d3.sort(contacts, contact => -sharers.get(contact)).map(contact => {
      const link = numberLink(contact);
      link.classList.toggle('shared', sharers.get(contact) > 1);
      return link;
    });
    const summary = loading ? 'Loading…'
      : problem ? explain(problem)
        : `${next ? 'At least ' : ''}${plural(contacts.length, 'contact')} outside the ${this.#noun} at ${clock(watermark)} UTC.`;
    const more = !loading && (next || problem) ? button(problem ? 'Try again' : 'More', () => this.#load(number)) : '';
    return element('div', {className: 'outside'},
      element('p', {className: problem ? 'problem' : 'quiet'}, summary, ' ', Object.assign(numberLink(number), {textContent: 'Look up', className: 'look-up'})),
      ...links, more);
  }
}
