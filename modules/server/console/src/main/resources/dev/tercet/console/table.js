import {downloadCsv, element, placeholder, update} from './dom.js';
import {explain} from './words.js';

/** A titled table that exports itself. A column is {title, cell(row, rows), numeric}. */
export class Table {
  #columns;
  #body;
  #note;
  #export;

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
    const table = this.#body.querySelector('table');
    if (table) this.#body.replaceChildren(element('p', {className: 'stale problem'}, `Not refreshed: ${problem.message}.`), table);
    else this.fail(problem);
  }

  /** The export holds the rows' own fields, each row with the `context` (its watermark, at least) beside it. */
  show({rows, name, context, note = '', empty}) {
    if (rows.length === 0) {
      this.#instead(placeholder('empty', empty));
    } else {
      update(this.#body, [this.#table(rows)]);
      this.#export.disabled = false;
      this.#export.onclick = () => downloadCsv(`${name}-${context.watermark}.csv`, rows.map(row => ({...row, ...context})));
    }
    this.#note.textContent = note;
  }

  #table(rows) {
    const line = (tag, content) => element('tr', {},
      ...this.#columns.map(column => element(tag, {className: column.numeric ? 'numeric' : ''}, content(column))));
    return element('table', {},
      element('thead', {}, line('th', column => column.title)),
      element('tbody', {}, ...rows.map(row => line('td', column => column.cell(row, rows)))));
  }

  #instead(message) {
    this.#body.replaceChildren(message);
    this.#note.textContent = '';
    this.#export.disabled = true;
  }
}
