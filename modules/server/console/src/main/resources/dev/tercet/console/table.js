import {button, downloadCsv, element, placeholder, toast, update} from './dom.js';
import {explain, iso, isoDate, whole} from './words.js';

/** Fields that hold stamps, and how each is written into a file. */
const TIMES = {watermark: iso, since: iso, stamp: iso, changed_after: iso, changed_by: iso, first_seen: isoDate, closed_at: isoDate};
const NAMES_IN_FILES = {watermark: 'exact_at', stamp: 'time', first_seen: 'first_call'};

export const readable = row => Object.fromEntries(Object.entries(row).map(([name, value]) => [NAMES_IN_FILES[name] ?? name, TIMES[name]?.(value) ?? value]));

/** A titled table that exports itself. A column is {title or title(), cell(row, rows), numeric}. */
export class Table {
  #columns;
  #body;
  #note;
  #export;
  #saving = false;

  /** The section holds a `.head` with a `.note` and a button, and `.rows`. */
  constructor(section, columns) {
    this.#columns = columns;
    this.#body = section.querySelector('.rows');
    // So that it can be scrolled from the keyboard.
    this.#body.tabIndex = 0;
    this.#note = section.querySelector('.note');
    this.#export = section.querySelector('.head button');
    this.loading();
  }

  static section(title) {
    return element('div', {className: 'list'},
      element('div', {className: 'head'},
        element('h2', {}, title), element('span', {className: 'note'}), element('button', {}, 'CSV')),
      element('div', {className: 'rows'}));
  }

  loading() {
    this.#instead(placeholder('loading', 'Loading…'));
  }

  fail(problem) {
    this.#instead(placeholder('problem', explain(problem)));
  }

  /** Rows that are showing stay: they are still exact at the T that the note gives. */
  failToRefresh(problem) {
    const shown = this.#body.querySelectorAll('.remark, table');
    if (shown.length) this.#body.replaceChildren(element('p', {className: 'stale problem'}, `Not refreshed: ${problem.message}.`), ...shown);
    else this.fail(problem);
  }

  /**
   * The export holds the rows' own fields, each row with the `context` (its watermark, at least) beside it. If the screen
   * has only some of the rows, `all(onPage)` fetches the {rows} of the export, and `onMore` shows further ones. An export
   * that cannot be whole has an `extent`, which goes into its name and each of its rows.
   */
  show({rows, name, context, note = '', remark = '', empty, all, onMore}) {
    if (rows.length === 0) {
      this.#instead(placeholder('empty', empty));
    } else {
      update(this.#body, [...(remark ? [element('p', {className: 'remark quiet'}, remark)] : []), this.#table(rows), ...(onMore ? [element('p', {className: 'more'}, button('Show more', onMore))] : [])]);
    }
    this.#export.disabled = rows.length === 0 && !all;
    this.#export.onclick = () => this.#save(name, context, all ?? (() => ({rows})));
    this.#note.textContent = note;
  }

  /** A file is saved only once all its rows are here. */
  async #save(name, context, all) {
    if (this.#saving) return;
    this.#saving = true;
    try {
      const {rows, extent} = await all(count => {
        if (!this.#export.isConnected) throw new DOMException('', 'AbortError');
        this.#export.textContent = `${whole(count)} rows…`;
      });
      downloadCsv(`${[name, extent?.replaceAll(' ', '-'), context.watermark].filter(Boolean).join('-')}.csv`,
        rows.map(row => readable({...row, ...context, ...(extent && {extent})})));
    } catch (problem) {
      toast(`No file was saved. ${problem.name === 'AbortError' ? 'Its table was closed before every row had come.' : explain(problem)}`, 'problem');
    }
    this.#export.textContent = 'CSV';
    this.#saving = false;
  }

  #table(rows) {
    const line = (tag, content) => element('tr', {},
      ...this.#columns.map(column => element(tag, {className: column.numeric ? 'numeric' : ''}, content(column))));
    return element('table', {},
      element('thead', {}, line('th', ({title}) => (typeof title === 'function' ? title() : title))),
      element('tbody', {}, ...rows.map(row => line('td', column => column.cell(row, rows)))));
  }

  #instead(message) {
    this.#body.replaceChildren(message);
    this.#note.textContent = '';
    this.#export.disabled = true;
  }
}
