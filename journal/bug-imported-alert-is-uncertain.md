# An overtaken cancellation made an import's later alert uncertain

**Found by** `lab simulate --federation --seed 100210`.

**How it showed.** An API client's removal arrived after that client's later alert. The origin showed the alert as certain, and the importer with `order_uncertain`.

**Cause.** A cluster orders one API client's events by their stated times alone. The importer stores an alert's arrival as a feed's receipt, and so also compared the receipts.

**Fix.** The importer moves such a removal's receipt before that of the alert (`ExportedEvents.orderReceipts`). Omitting the removal would have lost its effect on other clusters' alerts.

**Test.** `FederatedImportTest.overtakenCancellationLeavesTheLaterAlertCertain`.
