import { createClientView, createLeaseView, createLockView, createWatcherView } from './activity.js';
import { LoginError, fetchMessage, hasToken, logIn, probeMember } from './api.js';
import { createAlert, createElement, createNote, showContent, updateAges } from './dom.js';
import { escapeText } from './format.js';
import { createKeyView } from './keys.js';
import { createOverview } from './overview.js';

/** @type {Map<string, () => Node>} */
const views = new Map(Object.entries({
  Overview: createOverview, Clients: createClientView, Locks: createLockView, Leases: createLeaseView, Watchers: createWatcherView, Keys: createKeyView,
}));
const navigation = createElement('nav', {}), account = createElement('span', { className: 'muted' }), content = createElement('main', {});
const warning = createAlert('The member does not answer, so this page may be out of date.');
const probeIntervalMilliseconds = 2000;
// It is set while the page has neither a view nor the login form, because of an error.
let needsRetry = false;

async function loadView() {
  needsRetry = false;
  const session = await fetchMessage('tailrace/session').catch(error => {
    needsRetry = !(error instanceof LoginError);
    throw error;
  });
  const requested = location.hash.slice(1), selected = views.has(requested) ? requested : session.is_operator ? 'Overview' : 'Keys';
  navigation.replaceChildren(...[...views.keys()].map(name => createElement('a', { href: `#${name}`, ariaCurrent: name === selected ? 'page' : null }, name)));
  account.replaceChildren('Read-only', ...session.user ? [`, as ${escapeText(session.user)} `, createElement('button', { onclick: () => location.reload() }, 'Log out')] : []);
  return [(views.get(selected) ?? createKeyView)()];
}

async function loadLoginForm() {
  const name = createElement('input', { autocomplete: 'username', required: true });
  const password = createElement('input', { type: 'password', autocomplete: 'current-password', required: true });
  const result = createElement('div', {}, ...hasToken() ? [createNote('The login has expired, or was revoked.')] : []);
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

async function monitorMember() {
  if (!document.hidden) {
    warning.hidden = await probeMember();
    if (warning.hidden && needsRetry) showView();
  }
  setTimeout(monitorMember, probeIntervalMilliseconds);
}

warning.hidden = true;
document.body.append(createElement('header', {}, createElement('h1', {}, 'Tailrace'), navigation, warning, account), content);
window.addEventListener('popstate', showView);
window.addEventListener('loginrequired', () => showContent(content, loadLoginForm()));
showView();
monitorMember();
setInterval(updateAges, 1000);
