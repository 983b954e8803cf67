# Nothing removed a local contact after an outage (N44)

**Found by** the independent test of reads, and that of the console.

**How it showed.** A refused voice report stayed as a second track, a cancelled emergency stayed active, and a neutral
contact hid a hostile track.

**Cause.** A deletion reached the contacts only if its owner was unreachable, and a drop never did. The post and the
console both preferred a contact to an older saved track.

**Fix.** Every drop and withdrawal applies to the contact, and a repeated report does not undo it. The saved track ends
the contact. So does its drop, even if the post never showed the track, unless the contact is a later alert. The console
prefers the saved track, and has a Drop button for a contact. An id in the stored picture of a recovering post gets no
contact.
Cancelling a refused voice report removes its contact.

**Rejected.** Keeping the contact's position under the saved identity would show a refused report as saved, at one post
only.

**Test.** `LocalContactsApiTest` and `console/test/browser/outages.test.ts`.

**Cost.** If the contact was newer, its symbol moves to the saved position until the sensor reports again.
