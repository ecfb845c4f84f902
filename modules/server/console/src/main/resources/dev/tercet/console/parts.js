// Small elements that several pages use.

import {element} from './dom.js';
import {linkToNumber} from './view.js';
import {STATES, phone} from './words.js';

export const numberLink = number => element('a', {href: linkToNumber(number), className: 'number'}, phone(number));

export const fact = (name, value) => element('div', {}, element('dt', {}, name), element('dd', {}, value));

export const stateBadge = state => element('span', {className: `badge ${state}`}, STATES[state]);

/** For an alert that was reopened. */
export const earlierBadge = verdict => (verdict ? element('span', {className: `badge ${verdict}`}, `Was ${verdict}`) : '');

/** A name with an initial, whose colour is the same on every screen. */
export function person(name) {
  const hue = [...name].reduce((sum, letter) => (sum * 31 + letter.charCodeAt(0)) % 360, 0);
  const initial = element('i', {style: `--hue: ${hue}`, ariaHidden: true});
  initial.dataset.initial = name.charAt(0).toUpperCase();
  return element('span', {className: 'who', title: name}, initial, element('span', {}, name));
}
