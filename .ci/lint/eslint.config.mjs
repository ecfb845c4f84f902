import js from "@eslint/js";
import globals from "globals";

export default [
  js.configs.recommended,
  { files: ["modules/**"], languageOptions: { globals: globals.browser } },
  { ignores: ["modules/**"], languageOptions: { globals: globals.node } },
];
