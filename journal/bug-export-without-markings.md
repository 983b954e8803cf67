# Values left without their markings, or for a third cluster (FE4, FE8, FE12, FE19)

**Found by** the independent test of federation in 0.4.0, on real processes. It also gave the leads on two markings and on a retracted one.

**How it showed.** A SECRET alias's position crossed under its former primary's id (FE4). After a cancelled alert, imported positions passed to a third cluster (FE8). A manual entry made a neighbour's exercise
real there (FE12). Of two listed markings only one crossed. A label crossed once its source had retracted `SECRET`. A reused id never crossed if its earlier object was marked (FE19).

**Cause.** The marking, the values and the position were each selected from other facts.

**Fix.** `ExportRules.selectExport` decides all of them.

- A position crosses only if an own source of a present id has stated it. While a federate moves a track with an own alert, the owner keeps the last own position in an event that ends nothing, because 0.4.0 must read the facts.
  Sending the imported position once, as 0.4.0 did for a live alert, passed a new one on with each stream. Without an own position, the alert crosses without a fix.
- A primary keeps the position of an alias that is reused or expires, and lost its marking with the alias's claims. `FederationModelTest` found that as a position that did not cross. The marking and the
  `exercise` now stay as long as that position.
- A statement carries every marking, joined as in the other outputs. A manual entry also carries the marking and the `exercise` of a third cluster's import.
- Claims about an earlier object mark nothing.
- A value that a source stated between its first marking and the retraction stays until that source states it again. A claim does not keep its earlier values, so this also applies to a listed marking,
  and not to a change from one marking to another, nor to alerts and positions. The source's latest marking is taken to cover those.

**Tests.** `FederatedExportTest`, and `FederationModelTest` for random histories.

**Cost.** About 40 bytes for the kept position.
