// Single keys are commands, unless they are a part of what somebody is typing.

import {toast} from './dom.js';

/** Typing has ended after a pause this long. */
const PAUSE_MS = 1_000;

let lastTyped = -Infinity;

/** `actionOf` gives what an event's key does, if anything. */
export function obeyKeys(actionOf) {
  addEventListener('keydown', event => {
    if (event.target.matches('input:not([type=range]), textarea, select, dialog *') || event.ctrlKey || event.metaKey || event.altKey) return;
    const action = actionOf(event);
    const isTyping = event.key.length === 1 && event.timeStamp - lastTyped < PAUSE_MS;
    if (isTyping || (!action && /^\p{L}$/u.test(event.key))) {
      lastTyped = event.timeStamp;
      if (action) toast('You seem to be typing outside a box, so these keys do nothing until you pause.', 'problem');
    } else if (action) {
      event.preventDefault();
      action();
    }
  });
}
