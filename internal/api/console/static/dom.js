// The elements that the views share. A string only ever becomes a text node.
import { LoginError } from './api.js';
import { formatDuration } from './format.js';

/** @typedef {Node | string} Child */

/**
 * @template {keyof HTMLElementTagNameMap} Tag
 * @param {Tag} tag
 * @param {NoInfer<Partial<HTMLElementTagNameMap[Tag]>>} properties
 * @param {...Child} children
 * @returns {HTMLElementTagNameMap[Tag]}
 */
export function createElement(tag, properties, ...children) {
  const element = Object.assign(document.createElement(tag), properties);
  element.append(...children);
  return element;
}

/** @param {string} text */
export function createNote(text) {
  return createElement('p', { className: 'muted' }, text);
}

/** Returns a note with the age of data that has just arrived, which updateAges keeps current. */
export function createAgeNote() {
  const note = createNote('Loaded 0 s ago');
  note.dataset.loadTime = String(Date.now());
  return note;
}

export function updateAges() {
  for (const note of /** @type {NodeListOf<HTMLElement>} */ (document.querySelectorAll('[data-load-time]'))) {
    note.textContent = `Loaded ${formatDuration((Date.now() - Number(note.dataset.loadTime)) / 1000)} ago`;
  }
}

/** @param {string} text */
export function createAlert(text) {
  return createElement('p', { role: 'alert' }, text);
}

/** @param {string} text */
export function createCode(text) {
  return createElement('code', {}, text);
}

/**
 * @param {string[]} titles those that start with # have numbers
 * @param {Child[][]} rows
 */
export function createTable(titles, rows) {
  if (rows.length === 0) return createNote('None.');
  /** @type {(tag: 'th' | 'td', cells: Child[]) => Node} */
  const createRow = (tag, cells) => createElement('tr', {}, ...cells.map((cell, index) =>
    createElement(tag, { className: titles[index].startsWith('#') ? 'number' : '' }, cell)));
  return createElement('div', { className: 'table' }, createElement('table', {},
    createElement('thead', {}, createRow('th', titles.map(title => title.replace('#', '')))),
    createElement('tbody', {}, ...rows.map(row => createRow('td', row)))));
}

/** @type {WeakMap<Element, Promise<Child[]>>} */
const latestContent = new WeakMap();

/**
 * Shows content, or its error, in container, unless a later call for that container has begun meanwhile.
 * @param {Element} container
 * @param {Promise<Child[]>} content
 */
export async function showContent(container, content) {
  latestContent.set(container, content);
  container.ariaBusy = 'true';
  const children = await content.catch((/** @type {Error} */ error) => {
    if (error instanceof LoginError) window.dispatchEvent(new Event('loginrequired'));
    return [createAlert(error.message)];
  });
  if (latestContent.get(container) === content) {
    container.replaceChildren(...children);
    container.ariaBusy = 'false';
  }
}

/**
 * Returns a list that holds one page at a time.
 * @param {(pageToken: string) => Promise<{content: Child[], nextPageToken?: string}>} loadPage gets '' for the first page
 */
export function createPager(loadPage) {
  const container = createElement('div', {});
  /** @type {(tokens: string[]) => Promise<Child[]>} */
  const buildPage = async tokens => {
    const { content, nextPageToken = '' } = await loadPage(tokens.at(-1) ?? '');
    content.unshift(createAgeNote());
    if (tokens.length === 0 && !nextPageToken) return content;
    /** @type {(text: string, disabled: boolean, target: string[]) => Node} */
    const createButton = (text, disabled, target) => createElement('button', { disabled, onclick: () => showContent(container, buildPage(target)) }, text);
    return [...content, createElement('div', { className: 'pager' },
      createButton('Previous', tokens.length === 0, tokens.slice(0, -1)), `Page ${tokens.length + 1}`, createButton('Next', !nextPageToken, [...tokens, nextPageToken]))];
  };
  showContent(container, buildPage([]));
  return container;
}

/**
 * Returns a form with one field, above the result for its value.
 * @param {string} label
 * @param {HTMLInputElement | HTMLSelectElement} field
 * @param {(value: string) => Promise<Child[]>} loadResult
 */
export function createQuery(label, field, loadResult) {
  const result = createElement('div', {});
  const showResult = () => showContent(result, loadResult(field.value));
  const form = createElement('form', { onsubmit: event => { event.preventDefault(); showResult(); } },
    createElement('label', {}, label, field), createElement('button', {}, 'Show'));
  if (field instanceof HTMLSelectElement) field.onchange = showResult;
  showResult();
  return createElement('div', {}, form, result);
}

/** @param {Record<string, number>} valuesByText */
export function createSelect(valuesByText) {
  return createElement('select', {}, ...Object.entries(valuesByText).map(([text, value]) => createElement('option', { value: String(value) }, text)));
}

export function createPrefixField() {
  return createElement('input', { size: 40, spellcheck: false, placeholder: 'all keys' });
}
