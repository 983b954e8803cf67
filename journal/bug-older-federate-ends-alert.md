# A federate on 0.4.0 ended an alert that its exporter kept

**Found by** a new check of the rolling upgrade, on real processes.

**How it showed.** One source raised an emergency, and another sent `cancel: any`. The finalized exporter kept the alert. Its federate on 0.4.0 showed it as ended.

**Cause.** The removal crossed, and cluster version 7 lets a removal without a kind end every alert.

**Fix.** The exporter already omitted a removal that would end a shown alert at the importer. It now tests that under the rules of both versions. Such a removal ends nothing else, since ended alerts cross marked.

**Test.** `RollingUpgradeIT.checkCancellationOfAnotherSource`, whose track the federate must show.
