# A certificate with a multi-valued name survived its revocation

**Found by** an independent test of the operator's tools.

**How it showed.** A TAK certificate from a unit's own CA had the subject `CN=watch-officer+serialNumber=1`. The audit log
called it `1`, and it stayed valid after `watch-officer` was revoked.

**Cause.** `AccessControl` took the first attribute of the component that held the `CN` or `OU`, whatever its type. The
two other readers of subjects already compared types.

**Fix.** It takes the attribute of that type, and refuses a subject that has two.

**Test.** `AccessControlTest`.

**Cost.** Such a certificate now has another name in `cot_filters`, the audit log and revocations.
