import sdkConfig from "../../../sdk/eslint.config.js";

export default [
  ...sdkConfig,
  {
    rules: {
      // tsc reports undefined names, and knows the browser's globals.
      "no-undef": "off",
      // The page has no types for the API's JSON responses.
      "@typescript-eslint/no-unsafe-argument": "off",
      "@typescript-eslint/no-unsafe-assignment": "off",
      "@typescript-eslint/no-unsafe-call": "off",
      "@typescript-eslint/no-unsafe-member-access": "off",
      "@typescript-eslint/no-unsafe-return": "off",
      "@typescript-eslint/restrict-plus-operands": ["error", { allowAny: true }],
      // Without noUncheckedIndexedAccess, it rejects each check for a missing element.
      "@typescript-eslint/no-unnecessary-condition": "off",
    },
  },
];
