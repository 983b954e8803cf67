# Just after a cold start, a drop was superseded by an earlier manual entry

**Found by** an independent check of recorded requests.

**How it showed.** A client entered a track at one post, waited for `saved`, and dropped it at another, without stating
times. For a second or two after a start of all posts, the drop was `superseded`.

**Cause.** The cluster times of busy starting posts differed by up to 570 ms. A request's uncertainty covered only its
wait at the post.

**Fix.** The uncertainty of a time that a post assigns includes 1 s for that difference. Such a request is refused as
`ambiguous_order`, and can be sent again.

**Test.** `ArrivalTimeApiTest.statedTimeWithinAPauseIsKeptAndAPlainRequestHasThePauseAsItsUncertainty`.

**Cost.** The earlier of two nearly simultaneous requests without stated times is refused instead of superseded.
