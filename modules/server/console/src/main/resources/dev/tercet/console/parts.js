// Small elements that several pages use.

import {element} from './dom.js';
import {isNumber, linkToNumber} from './view.js';
import {STATES, phone} from './words.js';

export const numberLink = number => element('a', {href: linkToNumber(number), className: 'number'}, phone(number));

export const stateBadge = state => element('span', {className: `badge ${state}`}, STATES[state]);

/** A name with an initial, whose colour is the same on every screen. */
export function person(name) {
  const hue = [...name].reduce((sum, letter) => (sum * 31 + letter.charCodeAt(0)) % 360, 0);
  const initial = element('i', {style: `--hue: ${hue}`, ariaHidden: true});
  initial.dataset.initial = name.charAt(0).toUpperCase();
  return element('span', {className: 'who'}, initial, element('span', {}, name));
}

/** The number typed into a field, or null after telling the analyst what is wrong with it. */
export function readNumber(field) {
  const digits = field.value.replace(/[\s+().-]/g, '').replace(/^00/, '');
  field.oninput = () => field.setCustomValidity('');
  field.setCustomValidity(isNumber(digits) ? '' : 'Give up to 15 digits, starting with the country code.');
  return field.reportValidity() ? Number(digits) : null;
}
