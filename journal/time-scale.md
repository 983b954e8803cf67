# The slow post of a large cluster

[The earlier runs](where-the-time-goes.md#division-after-those-fixes) of 96 posts had a worst p99 of 18 s at 200,000 reports/s and 70 s at 300,000.

## The question for 96 machines

Five posts with 150,000 reports/s on the shared machine with 32 cores gave no answer. Its load average was 130, the posts saved a seventh of the
load, and applying the logs was a third of the protocol thread. Five posts also lack the work that grows with 95 peers and 228 shards.

What does the protocol thread of a post with half the speed spend its time on at 300,000 reports/s and 96 posts, and which part of that can
other threads take? All earlier profiles are of posts that kept up.
