# Two checks of the API had gaps

**Found by** the independent tests of the operator's tools.

| How it showed | Cause | Fix |
| --- | --- | --- |
| `POST /v1/admin/add-post` accepted a member's address or key, and a wildcard address. | Only the command checked the address. | They get 400. |
| `OPTIONS` outside `/v1` had no rate limit. | It was answered before the limit. | The limit comes first. |

Preflights and requests without a token under `/v1` stay unlimited, because a 429 costs as much as their answer.

**Tests.** `AdminRefusalsApiTest.addedPostNeedsAValidAddressOfItsOwn` and
`BlockedRequestApiTest.requestsWithoutTokenHaveRateLimit`.

**Cost.** None.
