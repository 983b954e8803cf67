# A second CA hid the expiry of the cluster's

**Found by** the second independent test of the operator's tools.

**How it showed.** With a unit's CA appended to `ca.pem`, nothing warned that the cluster's CA expired in 10 days.

**Cause.** Only the CA that expires last was checked.

**Fix.** The issuer of the post's certificate is checked if the file has it.

**Test.** `TlsFilesTest`.

**Cost.** None.
