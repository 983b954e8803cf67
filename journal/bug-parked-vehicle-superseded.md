# A parked vehicle's undated reports were superseded for ever (N32)

**Found by** the independent test of the clients.

**How it showed.** A vehicle with an altitude and no speed expired while it was reported every second, and its emergency
was never shown.

**Cause.** An altitude without a speed counted as an aircraft in flight in every domain, and the report's description
was discarded with its position.

**Fix.** Only the domain `air` implies flight, and an aircraft that repeats its position after 12 s hovers. A report
that raises an alert, or changes the identity at the present position, is never a copy. The [time
limits](bug-return-trip-freezes.md) apply too.

**Test.** `UndatedReportsTest`.

**Cost.** None.
