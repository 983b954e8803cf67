# A federate's exercise turned a local emergency into an exercise

**Found by** the [independent check](promise-check.md), with two clusters on real processes.

**How it showed.** A local sensor raised an emergency for `icao:000002`, and did not state `exercise`. The federate then reported the same id
with `exercise = true`. The local track became an exercise. It kept its alert, but a console shows such an alert in grey, in the banner of exercises.

**Cause.** `exercise` is an ordinary claim, and an omitted value claims nothing, so the federate's claim is the only one. By that rule a second local source
has the same effect, but a neighbour's simulation is outside the administrator's control.

**Fix.** The view ignores a federate's `exercise` while a local sensor reports the track, or has raised one of its stored alerts. A manual entry
does not count, because an operator who moves a simulated track does not make it real.

**Test.** `FederatedExerciseTest`.
