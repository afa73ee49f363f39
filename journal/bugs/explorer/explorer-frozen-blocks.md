# The latest blocks froze under the pointer

**Found.** A model tester saw in a browser that the list stopped while the pointer rested on it.

**Cause.** Updates were skipped while a link was hovered or focused.

**Fix.** Only a pressed link delays an update, and the focus keeps its row.

**Test.** `explorer-accuracy.test.ts`, in Chromium.

**Cost.** A link can change just before a click.
