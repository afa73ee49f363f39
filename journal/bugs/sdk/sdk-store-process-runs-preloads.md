# A preload in `NODE_OPTIONS` blocked a worker thread's `FileStore`

**Found by.** A model tester of the SDK's fixes.

**Symptom.** With `--require agent.cjs`, `new FileStore` never returned if the agent had a timer, and threw `store_invalid` if it listened on a port.

**Cause.** The store's processes inherited `NODE_OPTIONS`, so each ran the agent.

**Fix.** They get only the options with which Yarn's Plug'n'Play resolves packages.

**Test.** `store-process.test.ts`.
