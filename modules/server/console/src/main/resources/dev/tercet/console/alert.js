// One alert: what it is, who has it, how the ring formed, its members, and the notes on it.

import {get, send} from './api.js';
import {diary} from './diary.js';
import {button, copyLink, element, heading, placeholder, toast, update} from './dom.js';
import {savePairs, saveReport} from './evidence.js';
import {Formation} from './formation.js';
import {Members} from './members.js';
import {person, stateBadge} from './parts.js';
import {Picture} from './picture.js';
import {poll} from './poll.js';
import {me} from './session.js';
import {Timeline} from './timeline.js';
import {linkTo, linkToAlert} from './view.js';
import {dateTime, explain, explainChange, minute, whole} from './words.js';

const EVERY_MS = 3_000;
const MAX_NOTE_LENGTH = 2_000;

/** Unsent notes by alert, so that looking up a member does not lose them. */
const drafts = new Map();

/** By alert, the last edit that was not confirmed. If it is sent again it keeps its id, and so is made only once. */
const unconfirmed = new Map();

export class AlertPanel {
  id;
  #box;
  #events;
  #alert = null;
  #formation = null;
  #stop;
  #closed = false;
  #summary = element('div', {className: 'summary'});
  #stale = element('p', {className: 'problem stale', hidden: true});
  #notes = element('ol', {className: 'rows', tabIndex: 0});
  #draft = element('textarea', {id: 'note', rows: 2, maxLength: MAX_NOTE_LENGTH, placeholder: 'Write a note', ariaLabel: 'Note'});
  #members = new Members(() => this.#draw());
  #picture = new Picture(number => this.#members.toggle(number));
  #timeline = new Timeline(moment => this.#picture.showAt(moment));

  /** `events` has onChange, called when this analyst has changed the alert, and onNext. */
  constructor(box, id, events) {
    this.id = id;
    this.#box = box;
    this.#events = events;
    this.#draft.value = drafts.get(id) ?? '';
    this.#draft.oninput = () => drafts.set(id, this.#draft.value);
    this.#draft.onkeydown = event => {
      if (event.key === 'Enter' && (event.ctrlKey || event.metaKey)) this.#addNote();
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
    this.#box.inert = false;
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
      this.#stale.textContent = `Not refreshed. ${explain(problem)}`;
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
    this.#stale.hidden = true;
    if (!before) this.#layOut();
    update(this.#summary, [this.#title(alert), this.#actions(alert), element('p', {className: 'reason'}, alert.reason)]);
    const entries = diary(alert);
    update(this.#notes, entries.length ? entries.map(entry) : [element('li', {className: 'quiet'}, 'No notes yet.')]);
    if (!before || entries.length !== diary(before).length) this.#notes.scrollTop = this.#notes.scrollHeight;
    if (JSON.stringify([alert.members, alert.edges]) !== JSON.stringify([before?.members, before?.edges])) {
      this.#formation = new Formation(alert);
      this.#members.show(this.#formation);
      this.#timeline.show(this.#formation);
    }
  }

  #layOut() {
    const exports = element('div', {className: 'exports'},
      button('Share', () => copyLink(linkToAlert(this.id)), {title: 'Copy this alert’s address. It holds no token.'}),
      button('Report', () => saveReport(this.#alert), {id: 'save-report', title: 'One file with the picture, every link, and the notes'}),
      button('CSV', () => savePairs(this.#alert), {id: 'save-pairs', title: 'Every link, and when its first record was received'}));
    const form = element('form', {onsubmit: event => (event.preventDefault(), this.#addNote())},
      this.#draft, element('button', {id: 'add-note'}, 'Add'));
    this.#box.replaceChildren(
      element('section', {className: 'card case'},
        backLink(), this.#summary, this.#stale, this.#picture.box, this.#timeline.box,
        element('footer', {}, Picture.legend(), exports)),
      this.#members.box,
      element('section', {id: 'notes', className: 'card list'}, heading('Notes and history'), this.#notes, form));
    this.#box.scrollTo(0, 0);
  }

  #draw() {
    this.#picture.show(this.#formation, this.#members.contacts());
  }

  #title({members, state, owner, score, formed}) {
    return element('div', {className: 'title'},
      element('div', {}, element('h1', {}, `Ring of ${members.length}`), stateBadge(state), owner ? person(owner) : ''),
      element('p', {className: 'quiet'}, `Alert ${this.id} · score ${whole(score)} · formed ${dateTime(formed)}`));
  }

  #actions({state, owner}) {
    const act = (id, label, className, change) => button(label, () => this.#change(change), {id, className});
    const mine = owner === me();
    const take = label => act('take', label, 'primary', {state: 'open', owner: me()});
    const verdicts = [
      act('fraud', 'Fraud', 'fraud', {state: 'fraud', owner: me()}),
      act('benign', 'Benign', 'benign', {state: 'benign', owner: me()}),
    ];
    let buttons;
    if (state === 'fraud' || state === 'benign') {
      buttons = [act('reopen', 'Reopen', '', {state: 'open', owner: me()}), button('Next alert', this.#events.onNext, {id: 'next', className: 'primary'})];
    } else if (mine) {
      buttons = [act('release', 'Hand back', '', {state: 'new', owner: ''}), ...verdicts];
    } else {
      buttons = owner ? [act('take-over', 'Take over', '', {state: 'open', owner: me()})] : [take('Take'), ...verdicts];
    }
    return element('div', {className: 'actions'}, ...buttons);
  }

  /** Succeeds only if the alert is still as the screen shows it, so that nobody overrules a colleague or judges new members unawares. */
  #change(change) {
    // A note that is typed but not yet added goes with a verdict, since it is usually the reason for it.
    const isVerdict = change.state === 'fraud' || change.state === 'benign';
    const {owner, state, edges} = this.#alert;
    const verdict = isVerdict && {if_edges: edges.length, note: this.#draft.value.trim() || undefined};
    this.#patch({...change, if_owner: owner ?? '', if_state: state, ...verdict});
  }

  #addNote() {
    if (this.#draft.value.trim()) this.#patch({note: this.#draft.value.trim()});
  }

  /** Polling stops meanwhile, or an older answer could undo the change on the screen. */
  async #patch(body) {
    this.#stop();
    const focused = document.activeElement;
    this.#box.inert = true;
    const text = JSON.stringify(body);
    if (unconfirmed.get(this.id)?.text !== text) unconfirmed.set(this.id, {text, id: crypto.getRandomValues(new Uint32Array(4)).join('-')});
    try {
      const alert = await send('PATCH', `/v1/alerts/${this.id}`, {...body, edit_id: unconfirmed.get(this.id).id});
      unconfirmed.delete(this.id);
      if (body.note) {
        this.#draft.value = '';
        drafts.delete(this.id);
      }
      if (!this.#closed) this.#show(alert);
    } catch (problem) {
      toast(explainChange(problem), 'problem');
    }
    this.#events.onChange();
    if (this.#closed) return;
    this.#box.inert = false;
    focused.focus({preventScroll: true});
    this.#poll();
  }
}

const backLink = () => element('a', {href: linkTo({alert: null}), className: 'back'}, '‹ All alerts');

function entry({author, stamp, text, isNote}) {
  const time = element('time', {title: dateTime(stamp)}, minute(stamp));
  return isNote
    ? element('li', {}, element('div', {}, person(author), time), element('p', {}, text))
    : element('li', {className: 'event'}, element('div', {}, element('span', {}, `${author}: ${text}`), time));
}
