# The console lost input or its view (N57)

**Found by** the independent test of the console.

**How it showed.** `N` erased a half-typed report, the next action erased a refusal, and an unknown action outlived a
sign-out without a warning. The camera moved by itself, and there were smaller faults.

**Cause.** Each handler reset its state without checking for open work, and only a drag counted as a choice of camera.

**Fix.** `N` focuses an open form, up to 20 refusals stay, and a sign-out warns and ends the repetition. A zoom or a URL
keeps the camera. Shortcuts ignore case, an alert opens beside a form, and an area's first corner stays on the ground. A
search scrolls to its start, a long tag is shortened, and an oversized token is named as such.

**Test.** `console/test/browser/actions.test.ts` and `console/test/browser/display.test.ts`.

**Cost.** None.
