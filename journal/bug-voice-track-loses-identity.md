# A repositioned voice track lost its identity (N51)

**Found by** the independent test of the console.

**How it showed.** A track that was dropped while its New position form was open returned without its label, affiliation
and domain.

**Cause.** The form sent only the position, and a drop clears the identity.

**Fix.** The form also sends the identity that the console last showed.

**Test.** `console/test/browser/actions.test.ts`.

**Cost.** See [amended values](bug-new-position-keeps-amendment.md).
