# A TAK client that kept reporting a track missed its emergency

**Found by** an independent test of the clients and connectors.

**How it showed.** A client reported a vehicle twice a second over slow links. It got neither another client's emergency
of that vehicle, nor the cancellation.

**Cause.** Every state from before the client's last report counted as its own echo.

**Fix.** Such a state is sent if another source has raised or ended an alert in it, or changed the type or the label.

**Test.** `TakSessionTest.pendingReportWithholdsOnlyOwnAlertsCancellationsAndIdentities`.

**Cost.** That event has the saved position, which can be one report behind the client's own until that report is saved.
