# N23: clients sent their token to a revoked post

**Found by.** Independent tests of the operator's tools and of reads.

**Symptom.** The commands and the Java client used a revoked post whose subject was `O=Brigade, CN=NAME`. A client whose
reads got 404 or 503 learned neither revocations nor other posts.

**Cause.** `PostTrustManager` compared the whole subject. `PostConnector` read `Trackpicture-Roster` only after a 200,
and accepted the status of a post that it knew to be revoked. `ca.pem.revoked` was read once.

**Fix.** Every `CN` attribute is compared. Error responses refresh the directory, a revoked post's status is rejected,
and the file is read again whenever its size or time changes.

**Rejected.** Storing the revoked URL in the file would make new clients refuse a member that later takes that URL. A
certificate without the post's name as a `CN` is therefore recognized only by a URL that the client has
learned, and `post --check` rejects it.

**Test.** `RevokedPostTest` and `CommonNameTest`.

**Cost.** A few `stat` calls per request.
