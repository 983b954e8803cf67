# A client's certificate could not be renewed (part of K46)

**Found by** a review of the commands.

**How it showed.** `issue-certificate` and `tak-package` failed with "already exists" for a name that they had issued, so
a device needed a new name after 820 days. `renew-certificate` deleted a post's key and then failed if it could not read
the CA's key.

**Cause.** The first two always created a new key file. The last deleted the old one before it had a replacement.

**Fix.** A repeated command signs a new certificate for the existing key. It refuses another role, because the earlier
certificate stays valid. `renew-certificate` signs before it deletes.

**Tests.** `AdminCommandsTest.clientCertificateIsRenewedWithItsKeyAndRole` and
`ClusterInitializerTest.failedRenewalKeepsThePostsKey`.

**Cost.** None.
