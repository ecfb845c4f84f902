// Numbers as analysts type or paste them. The node reads them, since it knows every country's numbering plan.

import {ask, get, upload} from './api.js';
import {agree} from './dom.js';
import {explain, phone} from './words.js';

/** Longer than any number. It keeps a pasted page out of the request's address. */
const MAX_LENGTH = 100;
const MAX_NUMBERS = 100;
const MAX_FILE_BYTES = 3e6;

/** Such numbers, like 112, have no country code. */
const LARGEST_SHORT_CODE = 9_999;

const isInGraph = async number => (await ask(`/v1/subscribers/${number}`).catch(() => ({}))).contacts > 0;

/** The {subscriber, valid, international} in a field, or null after telling the analyst what is wrong with it. */
export async function readNumber(field, text = field.value.trim()) {
  if (text.length > MAX_LENGTH) return refuse(field, 'Give one number.');
  try {
    const read = await get('/v1/written-number', {text});
    if (read.literal && await isInGraph(read.literal)) return {...read, subscriber: read.literal};
    return await isMeant(read, text) ? read : null;
  } catch (problem) {
    return refuse(field, problem.code === 'bad_request' ? `Please ${problem.message}.` : explain(problem));
  }
}

/** The subscribers in a field that has commas or semicolons between them, or null as above. A short part is no number, but thousands. */
export async function readNumbers(field) {
  const parts = field.value.split(/[,;]/).map(part => part.trim()).filter(Boolean);
  if (parts.length > MAX_NUMBERS) return refuse(field, `Give up to ${MAX_NUMBERS} numbers.`);
  const numbers = [];
  for (const text of parts.length > 1 && parts.every(part => part.length > 4) ? parts : [field.value.trim()]) {
    const read = await readNumber(field, text);
    if (!read) return null;
    numbers.push(read.subscriber);
  }
  return [...new Set(numbers)];
}

/** A number without its country code would seem to have no calls and no alerts. */
async function isMeant({subscriber, international}, typed) {
  return international || subscriber <= LARGEST_SHORT_CODE || await isInGraph(subscriber)
    || agree(`Does “${typed}” begin with its country code? It would be taken for ${phone(subscriber)}, of which no call is known.`,
      {yes: `Use ${phone(subscriber)}`, no: 'Add the country code'});
}

/** The {numbers} of a file, each as {subscriber, note, threshold}, or its {problem}. The node reads it as the command would. */
export async function readNumberFile(file) {
  if (file.size > MAX_FILE_BYTES) return {problem: 'the file is too large for a list.'};
  try {
    return await upload('/v1/written-numbers', file);
  } catch (problem) {
    if (!['bad_record', 'bad_request'].includes(problem.code)) return {problem: explain(problem)};
    return {problem: `${problem.message}.${/ --[a-z]/.test(problem.message) ? ' Write each number with its +, or load the file with the command “tercet list”, which has such options.' : ''}`};
  }
}

/** The field's form must be `novalidate`, or the message would also stop the next try. */
export function refuse(field, message) {
  field.oninput = () => field.setCustomValidity('');
  field.setCustomValidity(message);
  field.reportValidity();
  return null;
}
