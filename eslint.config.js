import js from '@eslint/js';
import globals from 'globals';

export default [
  { ignores: ['.tools', 'dist'] },
  js.configs.recommended,
  { files: ['internal/api/console/**'], languageOptions: { globals: globals.browser } },
  { files: ['tests/clients/console/**'], languageOptions: { globals: { ...globals.node, ...globals.browser } } },
  { files: ['tests/clients/node/**'], languageOptions: { globals: globals.node, sourceType: 'commonjs' } },
];
