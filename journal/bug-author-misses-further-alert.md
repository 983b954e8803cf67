# A TAK device in an emergency missed other alerts of its track, and ended them (CN2)

**Found by** an independent test of the clients and connectors.

**How it showed.** A device that kept reporting during its own emergency never got another source's breach, or its cancellation. An operator's `b-a-o-can` also ended an evacuation request that it had never been sent.

**Cause.** A step counted as the device's echo if its most severe alert was the device's own. The end of a sender's own alerts was a withdrawal, which for an operator ends all that the post shows.

**Fix.** A step that changes a further alert is never an echo, since only the post gives that alert its uid. The end of a sender's own alerts is a sensor's withdrawal, whatever its role.

**Test.** `TakSessionTest.authorOfAnEmergencyGetsAnotherSourcesFurtherAlertAndItsEnd`, `CotCancellationTest.operatorsCancellationOfItsOwnEmergencyLeavesAnotherSourcesEvacuation`.

**Cost.** With such a step, a device gets its own marker back once.
