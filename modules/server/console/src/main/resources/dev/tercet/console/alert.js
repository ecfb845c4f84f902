// One alert: what it is, who has it, how the ring formed, its members, and the notes on it.

import {get} from './api.js';
import {DOUBLE_CLICK_MS} from './clicks.js';
import {diary} from './diary.js';
import {button, copyLink, element, heading, placeholder, toast, update} from './dom.js';
import {keepDraft} from './drafts.js';
import {askForColleague, deed, edit, isVerdict, noteColleagues} from './edits.js';
import {savePairs, saveReport} from './evidence.js';
import {Formation} from './formation.js';
import {now} from './freshness.js';
import {propose} from './keys.js';
import {Members} from './members.js';
import {draftOf, excessOf, noticeSavedNote, typedNote} from './notes.js';
import {earlierBadge, person, stateBadge} from './parts.js';
import {Picture} from './picture.js';
import {poll} from './poll.js';
import {isMe, me} from './session.js';
import {Timeline} from './timeline.js';
import {linkTo, linkToAlert, linkToGroup, linkToWatch} from './view.js';
import {absorbed, dateTime, datedReason, earlierVerdict, explain, kindOf, minute, notRefreshed, whole} from './words.js';

const EVERY_MS = 3_000;

/** A little longer than a double-click, so that buttons which look ready do take the next click. */
const SETTLE_MS = DOUBLE_CLICK_MS + 100;

export class AlertPanel {
  id;
  #box;
  #events;
  #alert = null;
  #readAt;
  #settling = null;
  /** The edit that is under way, if any. */
  #saving = null;
  /** The message about the last edit, if that went wrong. */
  #problem = null;
  #formation = null;
  #stop;
  #closed = false;
  #summary = element('div', {className: 'summary'});
  #stale = element('p', {className: 'problem stale', hidden: true});
  #notes = element('ol', {className: 'rows', tabIndex: 0});
  #draft = element('textarea', {id: 'note', rows: 2, placeholder: 'Write a note', ariaLabel: 'Note'});
  #excess = element('p', {id: 'note-problem', className: 'problem stale', role: 'alert'});
  #members = new Members(() => this.#draw());
  #picture = new Picture(number => this.#members.toggle(number));
  #timeline = new Timeline(moment => this.#picture.showAt(moment));

  /** `events` has onChange, called when this analyst has changed the alert, and onNext. */
  constructor(box, id, events) {
    this.id = id;
    this.#box = box;
    this.#events = events;
    keepDraft(this.#draft, draftOf(id));
    this.#draft.oninput = () => this.#checkLength();
    this.#draft.onkeydown = event => {
      if (event.key === 'Enter' && (event.ctrlKey || event.metaKey)) this.#addNote();
      if (event.key === 'Escape') this.#draft.blur();
    };
    this.#instead(placeholder('loading', 'Loading…'));
    this.#poll();
  }

  close() {
    this.#closed = true;
    this.#stop();
    this.#timeline.pause();
    this.#picture.close();
    this.#members.close();
  }

  /** Offers to do what the button with this id does, to the alert as it is shown now. */
  proposeToPress(id) {
    const seen = this.#alert;
    if (this.#isReadyFor(id, seen)) propose(deed(id, `alert ${this.id}`), () => this.#isReadyFor(id, seen) && this.#press(id));
  }

  /** Says why if it is not. */
  #isReadyFor(id, seen) {
    const alert = this.#alert;
    const pressed = this.#summary.querySelector(`#${id}`);
    const why = this.#closed ? 'is no longer shown'
      : !alert || pressed?.disabled ? 'was not ready for it'
        : standing(alert) !== standing(seen) ? 'has just changed'
          : pressed ? null
            : alert.part_of ? `is a part of alert ${alert.part_of}`
              : isVerdict(alert.state) ? 'is closed' : `belongs to ${alert.owner}`;
    if (why) toast(`That key did nothing, since alert ${this.id} ${why}.`, 'problem');
    return !why;
  }

  /** A verdict by key leads on to the next alert, so a message tells of it, and can take it back. */
  async #press(id) {
    const {state, owner} = this.#alert;
    const judged = await this.#summary.querySelector(`#${id}`).onclick();
    if (!judged || !isVerdict(id)) return;
    const undo = async () => {
      const {problem} = await edit(judged, {state, owner: owner ?? ''});
      toast(problem ?? `The verdict on alert ${this.id} is taken back.`, problem ? 'problem' : '');
      location.assign(linkTo({alert: this.id}));
      this.#events.onChange(null);
    };
    toast(`Alert ${this.id} is marked as ${id}.`, '', button('Undo', undo, {id: 'undo'}));
    if (!this.#closed && document.activeElement !== this.#draft) this.#events.onNext();
  }

  #poll() {
    this.#stop = poll({
      everyMs: EVERY_MS,
      fetch: () => get(`/v1/alerts/${this.id}`),
      show: alert => this.#show(alert),
      fail: problem => this.#fail(problem),
    });
  }

  #fail(problem) {
    if (problem.code === 'not_found') {
      this.#alert = null;
      this.#instead(placeholder('empty', `There is no alert ${this.id}. Alerts are kept for 90 days.`));
    } else if (this.#alert) {
      this.#stale.hidden = false;
      this.#stale.textContent = notRefreshed(this.#readAt, problem);
    } else {
      this.#instead(placeholder('problem', explain(problem)));
    }
  }

  #instead(message) {
    this.#box.replaceChildren(element('div', {className: 'card blank'}, backLink(), message));
  }

  #show(alert) {
    const before = this.#alert;
    this.#alert = alert;
    this.#readAt = now();
    this.#stale.hidden = true;
    if (!before) this.#layOut();
    if (!before || standing(before) !== standing(alert)) this.#settle();
    this.#summarise();
    if (noticeSavedNote(alert)) this.#problem?.remove();
    this.#checkLength();
    noteColleagues(alert.notes.map(note => note.author));
    const entries = diary(alert);
    update(this.#notes, entries.length ? entries.map(entry) : [element('li', {className: 'quiet'}, 'No notes yet.')]);
    if (!before || entries.length !== diary(before).length) this.#notes.scrollTop = this.#notes.scrollHeight;
    if (JSON.stringify([alert.members, alert.edges]) !== JSON.stringify([before?.members, before?.edges])) {
      this.#formation = new Formation(alert);
      this.#members.show(this.#formation);
      this.#timeline.show(this.#formation);
    }
  }

  /** The buttons rest for a moment when their meaning changes, since a click that is on its way was meant for the old ones. */
  #settle() {
    clearTimeout(this.#settling);
    this.#settling = setTimeout(() => {
      this.#settling = null;
      if (this.#alert) this.#summarise();
    }, SETTLE_MS);
  }

  #summarise() {
    const alert = this.#alert;
    update(this.#summary, [this.#title(alert), this.#actions(alert), element('p', {className: 'reason'}, datedReason(alert)),
      ...(alert.part_of ? [element('p', {className: 'earlier'}, absorbed(alert))] : []),
      ...(alert.verdicts ?? []).map(verdict => element('p', {className: `earlier ${verdict.state}`}, earlierVerdict(verdict)))]);
  }

  #checkLength() {
    const excess = excessOf(typedNote(this.id));
    if (this.#excess.textContent !== excess) this.#excess.textContent = excess;
  }

  #layOut() {
    const exports = element('div', {className: 'exports'},
      button('Who is near', () => location.assign(linkToGroup(this.#alert.members)), {id: 'investigate', title: 'Its members as they are now, day by day, and who is close to them'}),
      button('Follow live', () => location.assign(linkToWatch(this.#alert.members)), {id: 'follow', title: 'See its members’ counts as they change'}),
      button('Share', () => copyLink(linkToAlert(this.id)), {title: 'Copy this alert’s address. It holds no token.'}),
      button('Report', () => saveReport(this.#alert, this.#readAt), {id: 'save-report', title: 'One file with the picture, every link, and the notes'}),
      button('CSV', () => savePairs(this.#alert, this.#stale.hidden ? null : this.#readAt), {id: 'save-pairs', title: 'Every link, and when its first call was made'}));
    const form = element('form', {onsubmit: event => (event.preventDefault(), this.#addNote())},
      this.#draft, element('button', {id: 'add-note'}, 'Add'));
    this.#box.replaceChildren(
      element('section', {className: 'card case'},
        backLink(), this.#summary, this.#stale, this.#picture.box, this.#timeline.box,
        element('footer', {}, Picture.legend(), exports)),
      this.#members.box,
      element('section', {id: 'notes', className: 'card list'}, heading('Notes and history'), this.#notes, this.#excess, form));
    this.#box.scrollTo(0, 0);
  }

  #draw() {
    this.#picture.show(this.#formation, this.#members.contacts());
  }

  #title({members, state, owner, score, formed, verdicts}) {
    return element('div', {className: 'title'},
      element('div', {}, element('h1', {}, kindOf({members, score})), stateBadge(state),
        earlierBadge(isVerdict(state) ? null : verdicts?.at(-1).state), owner ? person(owner) : ''),
      element('p', {className: 'quiet'}, `Alert ${this.id} · ${score ? `score ${whole(score)} · found` : 'opened'} ${dateTime(formed)}`));
  }

  #actions({state, owner, part_of: partOf}) {
    const act = (id, label, className, change) => button(label, () => this.#change(change), {id, className});
    const take = label => act('take', label, 'primary', {state: 'open', owner: me()});
    const verdicts = [
      act('fraud', 'Fraud', 'fraud', {state: 'fraud', owner: me()}),
      act('benign', 'Benign', 'benign', {state: 'benign', owner: me()}),
    ];
    const release = act('release', 'Hand back', '', {state: 'new', owner: ''});
    let buttons;
    if (partOf) {
      buttons = [...(state === 'open' ? [release] : []),
        button(`Open alert ${partOf}`, () => location.assign(linkTo({alert: partOf})), {id: 'whole', className: 'primary'})];
    } else if (isVerdict(state)) {
      buttons = [act('reopen', 'Reopen', '', {state: 'open', owner: me()}), button('Next alert', this.#events.onNext, {id: 'next', className: 'primary'})];
    } else if (isMe(owner)) {
      buttons = [release, ...verdicts];
    } else {
      buttons = owner ? [act('take-over', 'Take over', '', {state: 'open', owner: me()})] : [take('Take'), ...verdicts];
    }
    if (!isVerdict(state) && !partOf) buttons.unshift(button('Give…', () => this.#give(), {id: 'give', title: 'Give it to a colleague'}));
    for (const each of buttons) each.disabled = this.#settling !== null || this.#saving !== null;
    return element('div', {className: 'actions'}, ...buttons);
  }

  async #give() {
    const seen = this.#alert;
    const change = await askForColleague(`alert ${this.id}`);
    if (change) this.#change(change, seen);
  }

  async #addNote() {
    this.#draft.focus({preventScroll: true});
    while (this.#saving) await this.#saving;
    if (typedNote(this.id)) this.#change(null);
  }

  /** Returns the alert if all was saved. Polling stops meanwhile, or an older answer could undo the change on the screen. */
  async #change(change, seen = this.#alert) {
    this.#stop();
    this.#saving = edit(seen, change);
    this.#summarise();
    const {alert, problem} = await this.#saving;
    this.#saving = null;
    this.#problem?.remove();
    this.#problem = problem ? toast(problem, 'problem') : null;
    this.#events.onChange(change);
    if (!this.#closed) {
      if (alert) this.#show(alert);
      else this.#summarise();
      this.#poll();
    }
    return problem ? null : alert;
  }
}

const standing = ({state, owner, edges, part_of: partOf}) => String([state, owner, edges.length, partOf]);

const backLink = () => element('a', {href: linkTo({alert: null}), className: 'back'}, '‹ All alerts');

function entry({author, stamp, text, isNote}) {
  const time = element('time', {title: dateTime(stamp)}, minute(stamp));
  return isNote
    ? element('li', {}, element('div', {}, person(author), time), element('p', {}, text))
    : element('li', {className: 'event'}, element('div', {}, element('span', {}, `${author}: ${text}`), time));
}
