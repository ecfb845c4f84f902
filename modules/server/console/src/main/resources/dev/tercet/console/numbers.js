// Numbers as analysts type or paste them. The node reads them, since it knows every country's numbering plan.

import {ask, get} from './api.js';
import {explain} from './words.js';

/** Longer than any number. It keeps a pasted page out of the request's address. */
const MAX_LENGTH = 100;

export const isInGraph = async number => (await ask(`/v1/subscribers/${number}`).catch(() => ({}))).contacts > 0;

/** The {subscriber, valid, international} in a field, or null after telling the analyst what is wrong with it. */
export async function readNumber(field) {
  const text = field.value.trim();
  if (text.length > MAX_LENGTH) return refuse(field, 'Give one number.');
  try {
    const read = await get('/v1/written-number', {text});
    return read.literal && await isInGraph(read.literal) ? {...read, subscriber: read.literal} : read;
  } catch (problem) {
    return refuse(field, problem.code === 'bad_request' ? `Please ${problem.message}.` : explain(problem));
  }
}

/** The field's form must be `novalidate`, or the message would also stop the next try. */
export function refuse(field, message) {
  field.oninput = () => field.setCustomValidity('');
  field.setCustomValidity(message);
  field.reportValidity();
  return null;
}
