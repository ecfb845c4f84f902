// Single keys are commands, unless they are a part of what somebody is typing. No letter changes anything by itself,
// since the first letter of a word that has missed its box looks just like a command.

import {toast} from './dom.js';

/** Typing has ended after a pause this long. */
const PAUSE_MS = 1_000;

let lastTyped = -Infinity;
/** The {action, message} that Enter would confirm. It lasts only while its message is on the screen. */
let proposal = null;

/** Does the action if the very next thing is Enter. `deed` completes "Press Enter to". */
export function propose(deed, action) {
  proposal = {action, message: toast(`Press Enter to ${deed}. Any other key cancels.`, 'proposal')};
}

/** Returns the action that was waiting, if any. */
function withdraw() {
  const action = proposal?.message.isConnected && proposal.action;
  proposal?.message.remove();
  proposal = null;
  return action;
}

/** `actionOf` gives what an event's key does, if anything. */
export function obeyKeys(actionOf) {
  addEventListener('pointerdown', withdraw);
  addEventListener('keydown', event => {
    if (event.repeat && proposal) return;
    const waiting = withdraw();
    if (event.target.matches('input:not([type=range]), textarea, select, dialog *') || event.ctrlKey || event.metaKey || event.altKey) return;
    const action = waiting && event.key === 'Enter' ? waiting : actionOf(event);
    const isTyping = event.key.length === 1 && (waiting || event.timeStamp - lastTyped < PAUSE_MS);
    if (isTyping || (!action && /^\p{L}$/u.test(event.key))) {
      lastTyped = event.timeStamp;
      // A space would press the button that has the focus.
      event.preventDefault();
      if (isTyping) toast('You seem to be typing outside a box, so these keys do nothing until you pause.', 'problem');
    } else if (action) {
      event.preventDefault();
      action();
    }
  });
}
