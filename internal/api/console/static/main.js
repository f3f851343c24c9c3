import { createClientView, createLeaseView, createLockView, createWatcherView } from './activity.js';
import { fetchMessage, logIn } from './api.js';
import { createElement, showContent } from './dom.js';
import { escapeText } from './format.js';
import { createKeyView } from './keys.js';
import { createOverview } from './overview.js';

/** @type {Map<string, () => Node>} */
const views = new Map(Object.entries({
  Overview: createOverview, Clients: createClientView, Locks: createLockView, Leases: createLeaseView, Watchers: createWatcherView, Keys: createKeyView,
}));
const navigation = createElement('nav', {}), account = createElement('span', { className: 'muted' }), content = createElement('main', {});

async function loadView() {
  const session = await fetchMessage('tailrace/session');
  const requested = location.hash.slice(1), selected = views.has(requested) ? requested : session.is_operator ? 'Overview' : 'Keys';
  navigation.replaceChildren(...[...views.keys()].map(name => createElement('a', { href: `#${name}`, ariaCurrent: name === selected ? 'page' : null }, name)));
  account.replaceChildren('Read-only', ...session.user ? [`, as ${escapeText(session.user)} `, createElement('button', { onclick: () => location.reload() }, 'Log out')] : []);
  return [(views.get(selected) ?? createKeyView)()];
}

async function loadLoginForm() {
  const name = createElement('input', { autocomplete: 'username', required: true });
  const password = createElement('input', { type: 'password', autocomplete: 'current-password', required: true });
  const result = createElement('div', {});
  const submitLogin = async () => {
    await logIn(name.value, password.value);
    showView();
    return [];
  };
  navigation.replaceChildren();
  account.replaceChildren();
  return [createElement('form', { onsubmit: event => { event.preventDefault(); showContent(result, submitLogin()); } },
    createElement('label', {}, 'User', name), createElement('label', {}, 'Password', password), createElement('button', {}, 'Log in')), result];
}

function showView() {
  showContent(content, loadView());
}

document.body.append(createElement('header', {}, createElement('h1', {}, 'Tailrace'), navigation, account), content);
window.addEventListener('hashchange', showView);
window.addEventListener('loginrequired', () => showContent(content, loadLoginForm()));
showView();
