# The API accepted three kinds of input without their effect

**Found by** reviews of the API, and the independent test of reads.

| How it showed | Cause | Fix |
| --- | --- | --- |
| A filter lost its query parameters after the 64th. | Netty's decoder stops silently at its limit. | Only the length of the request line limits them. |
| A WebSocket that offered only `trackpicture.v3` got 101, and records of version 1. | Netty completes a handshake without a common subprotocol. | It gets 400. One that names no format still gets version 1. |
| Revoking a token by its text succeeded, revoked nothing, and put the token into the roster (part of K47). | Any string was taken as a name. | It gets 400. |

Posts cannot recognize a misspelled name, because they do not know the issued ones. `admin revoke` now says so when it
has no directory in which to check the name.

**Test.** `IgnoredInputApiTest`.

**Cost.** None.
