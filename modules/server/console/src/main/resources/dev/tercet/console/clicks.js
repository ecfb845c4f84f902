// A double-click counts as one click. Its second half would land on whatever the first has put under the pointer.

/** Systems allow half a second between the two clicks by default, and count them themselves if set to allow more. */
export const DOUBLE_CLICK_MS = 600;
const SAME_PLACE_PX = 12;
const CONTROLS = 'button, a, input[type=checkbox], .member, .contact';

let last = null;

function swallow(event) {
  event.preventDefault();
  event.stopPropagation();
}

export function ignoreRepeatedClicks() {
  addEventListener('click', event => {
    // The keyboard's clicks have a count of 0.
    if (event.detail === 0 || !event.target.closest(CONTROLS)) return;
    const isRepeat = last && event.timeStamp - last.timeStamp < DOUBLE_CLICK_MS
      && Math.hypot(event.clientX - last.clientX, event.clientY - last.clientY) < SAME_PLACE_PX;
    last = event;
    // A button that kept the focus would be pressed again by the next space that is typed.
    event.target.closest('button')?.blur();
    if (isRepeat || event.detail > 1) swallow(event);
  }, {capture: true});
  addEventListener('keydown', event => {
    if (event.repeat && event.key === 'Enter' && !event.target.matches('textarea')) swallow(event);
  }, {capture: true});
}
